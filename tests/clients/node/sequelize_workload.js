// Prints the results of Sequelize's schema synchronization and queries.
const { DataTypes, Sequelize } = require("sequelize");

async function runWorkload() {
  const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT } = process.env;
  const sequelize = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD, {
    dialect: "postgres", host: PGHOST, port: PGPORT, logging: false, define: { timestamps: false },
  });
  const Team = sequelize.define("team", { name: { type: DataTypes.STRING, unique: true } });
  const Player = sequelize.define("player", { name: DataTypes.TEXT, scores: DataTypes.JSONB },
    { indexes: [{ fields: ["name"] }] });
  Team.hasMany(Player);
  await sequelize.sync();
  await sequelize.sync({ alter: true });
  const queryInterface = sequelize.getQueryInterface();
  console.log(await queryInterface.describeTable("orders"));
  console.log(await queryInterface.getForeignKeyReferencesForTable("players"));
  console.log((await queryInterface.showIndex("players")).map((index) => index.definition));

  await sequelize.transaction(async (transaction) => {
    const teams = await Team.bulkCreate([{ name: "red" }, { name: "blue" }], { transaction });
    await teams[1].createPlayer({ name: "Ada", scores: { best: { value: "7" } } }, { transaction });
  });
  await Team.upsert({ name: "red" });
  await Team.create({ name: "red" }).catch((error) => console.log(error.name, error.fields));
  console.log(await Team.findAll({
    attributes: ["name"], raw: true,
    include: { model: Player, attributes: ["name"], where: { "scores.best.value": "7" } },
  }));
  await sequelize.close();
}

runWorkload();
