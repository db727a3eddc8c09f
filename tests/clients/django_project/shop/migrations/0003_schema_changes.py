from django.db import migrations, models


class Migration(migrations.Migration):
    # PostgreSQL refuses ALTER TABLE after an UPDATE with pending foreign key checks.
    atomic = False
    dependencies = [("shop", "0002_rows"), ("auth", "0012_alter_user_first_name_max_length")]
    operations = [
        migrations.AlterField("seller", "name", models.CharField(max_length=80, unique=True)),
        migrations.AlterField("seller", "id", models.BigAutoField(primary_key=True)),
        migrations.AddField("seller", "rating", models.PositiveIntegerField(default=3)),
        migrations.AddField("seller", "followers", models.ManyToManyField("auth.User")),
        migrations.RemoveField("seller", "fax"),
        migrations.RenameField("product", "label", "title"),
        migrations.AlterField("product", "title", models.TextField(db_index=True, default="none")),
        migrations.AlterField(
            "product", "price", models.DecimalField(max_digits=10, decimal_places=2)
        ),
        migrations.AddField("product", "attributes", models.JSONField(default=dict)),
        migrations.AddField("product", "listed_at", models.DateTimeField(null=True)),
        migrations.AlterUniqueTogether("product", {("seller", "title")}),
        migrations.AddIndex("product", models.Index(
            fields=["-listed_at"], condition=models.Q(price__gt=0), name="recent_products"
        )),
        migrations.AddConstraint("product", models.CheckConstraint(
            check=models.Q(price__gte=0), name="price_is_not_negative"
        )),
        migrations.RenameModel("Product", "Article"),
        migrations.RenameModel("Article", "Product"),
    ]
