from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel("Seller", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=20)),
            ("fax", models.CharField(max_length=20, null=True, db_index=True)),
        ]),
        migrations.CreateModel("Product", [
            ("id", models.BigAutoField(primary_key=True)),
            ("seller", models.ForeignKey("Seller", models.CASCADE)),
            ("label", models.CharField(max_length=30, null=True)),
            ("price", models.IntegerField()),
        ]),
    ]
