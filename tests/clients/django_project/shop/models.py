from django.db import models


class Seller(models.Model):
    name = models.CharField(max_length=80, unique=True)
    rating = models.PositiveIntegerField(default=3)
    followers = models.ManyToManyField("auth.User")


class Product(models.Model):
    seller = models.ForeignKey(Seller, models.CASCADE)
    title = models.TextField(db_index=True)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    attributes = models.JSONField(default=dict)
    listed_at = models.DateTimeField(null=True)
