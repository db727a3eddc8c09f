"""Prints the results of ORM operations. Imported by Django's shell command."""

from datetime import datetime, timedelta, timezone

from django.contrib.auth import authenticate
from django.contrib.auth.models import Permission, User
from django.contrib.sessions.backends.db import SessionStore
from django.core.management.color import no_style
from django.db import IntegrityError, connection, transaction
from django.db.models import Avg, Count, Exists, F, OuterRef, Window
from django.db.models.functions import Rank, TruncMonth

from shop.models import Product, Seller

user = User.objects.create_user("ada", password="secret")
user.user_permissions.set(Permission.objects.filter(codename__startswith="add_"))
print(authenticate(username="ada", password="secret"), sorted(user.get_all_permissions()))
session = SessionStore()
session["cart"] = [1]
session.save()
print(SessionStore(session.session_key)["cart"])

seller, was_created = Seller.objects.get_or_create(name="new seller")
seller.followers.add(user)
seller.rating = 5
seller.save()
start_time = datetime(2024, 1, 31, 23, 30, tzinfo=timezone.utc)
products = Product.objects.bulk_create(
    Product(
        seller=seller, title=f"Ticket {number}", price=number, attributes={"row": number % 3},
        listed_at=start_time + timedelta(days=10 * number),
    )
    for number in range(12)
)
print([Product.objects.get(pk=product.pk).title for product in products])
Product.objects.bulk_create(
    [Product(seller=seller, title="Ticket 1", price=1)], ignore_conflicts=True
)
for product in products:
    product.price += 10
Product.objects.bulk_update(products, ["price"])
Product.objects.filter(title__icontains="ticket", attributes__row=1).update(price=F("price") * 2)

print(list(
    Product.objects.annotate(month=TruncMonth("listed_at")).values("month")
    .annotate(Count("id"), Avg("price")).order_by("month")
))
print(list(
    Seller.objects.filter(Exists(Product.objects.filter(seller=OuterRef("pk"), price__gt=2)))
    .order_by("name").values_list("name", "rating")
))
ranked = Product.objects.annotate(rank=Window(Rank(), order_by=F("price").desc()))
print([(row.title, row.rank) for row in ranked.order_by("title").iterator(chunk_size=5)])
with transaction.atomic():
    locked = Product.objects.select_related("seller").select_for_update(nowait=True, of=["self"])
    print(locked.get(title="Ticket 3").seller.name)

with transaction.atomic():
    Product.objects.create(seller_id=9000, title="before its seller", price=1)
    Seller.objects.create(id=9000, name="after its product")
try:
    with transaction.atomic():
        Product.objects.create(seller_id=9001, title="without a seller", price=1)
except IntegrityError as error:
    print(error)
connection.check_constraints()

with connection.cursor() as cursor:
    for statement in connection.ops.sequence_reset_sql(no_style(), [Seller]):
        cursor.execute(statement)
    print(Seller.objects.create(name="after the reset").id)
    for table in ("shop_product", "shop_seller", "shop_seller_followers"):
        print(connection.introspection.get_sequences(cursor, table))
        for constraint in sorted(connection.introspection.get_constraints(cursor, table).items()):
            print(constraint)
print(seller.delete())
