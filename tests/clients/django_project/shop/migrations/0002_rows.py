from typing import Any

from django.db import migrations


def insert_rows(apps: Any, schema_editor: Any) -> None:
    for number in range(5):
        seller = apps.get_model("shop", "Seller").objects.create(name=f"seller {number}")
        seller.product_set.create(label=f"product {number}" if number else None, price=number)


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [migrations.RunPython(insert_rows, migrations.RunPython.noop)]
