# Migrates a schema with ActiveRecord, uses the ORM, and dumps the schema.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false

class CreateTickets < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :venues do |table|
      table.string :name, null: false, limit: 80, index: { unique: true }
      table.jsonb :details, default: {}
      table.timestamps
    end
    create_table :tickets, id: :uuid do |table|
      table.references :venue, foreign_key: true
      table.decimal :price, precision: 8, scale: 2, default: 0
      table.string :tags, array: true, default: []
      table.interval :validity
      table.integer :lock_version, default: 0
    end
    add_check_constraint :tickets, "price >= 0", name: "price_is_positive"
    rename_column :venues, :details, :settings
  end
end

class Venue < ActiveRecord::Base
  has_many :tickets, dependent: :destroy
end

class Ticket < ActiveRecord::Base
  belongs_to :venue
  attribute :validity, :interval
end

CreateTickets.migrate(:up)
venue = Venue.create!(name: "Hall", settings: { "seats" => 3 })
venue.tickets.create!(price: 12.5, tags: %w[early row1], validity: 2.days + 90.minutes)
Ticket.insert_all([{ venue_id: venue.id, price: 3 }, { venue_id: venue.id, price: 4 }])
p Venue.find_or_create_by!(name: "Hall").settings
p Ticket.order(:price).map { |ticket| [ticket.price.to_s, ticket.tags, ticket.validity&.iso8601] }
p Venue.joins(:tickets).group(:name).sum(:price).transform_values(&:to_s)
Venue.transaction do
  Ticket.lock.order(:price).first.update!(price: 5)
  Venue.transaction(requires_new: true) { Venue.create!(name: "Hall") }
rescue ActiveRecord::RecordNotUnique => error
  p error.class
end
p Ticket.order(:price).pluck(:lock_version)
p ActiveRecord::Base.connection.get_advisory_lock(7)

# Rails lists plpgsql, which Tessera lacks.
ActiveRecord::SchemaDumper.ignore_tables = [/\A(?!venues|tickets)/]
puts ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new)
                               .string.lines.grep_v(/plpgsql/)
venue.destroy!
p Ticket.count
CreateTickets.migrate(:down)
p ActiveRecord::Base.connection.table_exists?(:venues)
