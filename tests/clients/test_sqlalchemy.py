"""Uses SQLAlchemy's ORM and its reflection."""

import pprint
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from typing import Any

import pytest
import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

from harness.client_database import ClientDatabase, assert_equal_output
from shop_schema import load_shop_schema

Base: Any = orm.declarative_base()


class Author(Base):
    __tablename__ = "authors"
    __table_args__ = {"comment": "People who write"}
    id = sa.Column(sa.BigInteger, primary_key=True)
    name = sa.Column(sa.String(50), nullable=False, unique=True)
    details = sa.Column(postgresql.JSONB)
    books: Any = orm.relationship("Book", cascade="all, delete-orphan", order_by="Book.id")


class Book(Base):
    __tablename__ = "books"
    id = sa.Column(sa.Integer, sa.Identity(start=10), primary_key=True)
    author_id = sa.Column(sa.ForeignKey("authors.id"), nullable=False, index=True)
    genre = sa.Column(sa.Enum("novel", "poetry", name="genre"), server_default="novel")
    price = sa.Column(sa.Numeric(8, 2), sa.CheckConstraint("price > 0"))
    keywords = sa.Column(postgresql.ARRAY(sa.Text))


@contextmanager
def open_engine(database: ClientDatabase) -> Iterator[Any]:
    engine = sa.create_engine("postgresql://", connect_args=database.get_parameters(), future=True)
    try:
        yield engine
    finally:
        engine.dispose()


def reflect_schema(database: ClientDatabase) -> str:
    with open_engine(database) as engine:
        inspector = sa.inspect(engine)
        results = [
            inspector.get_schema_names(), inspector.get_view_names(), inspector.get_enums(),
            sorted(inspector.get_sequence_names()), inspector.get_columns("customer_totals"),
        ]
        for schema in (None, "archive"):
            for table in sorted(inspector.get_table_names(schema)):
                for method in (
                    inspector.get_columns, inspector.get_pk_constraint, inspector.get_foreign_keys,
                    inspector.get_indexes, inspector.get_unique_constraints,
                    inspector.get_check_constraints, inspector.get_table_comment,
                ):
                    result = method(table, schema)
                    # Some of the queries have no ORDER BY.
                    if isinstance(result, list):
                        result.sort(key=lambda item: item["name"])
                    results.append((table, method.__name__, result))
        return pprint.pformat(results)


@pytest.mark.filterwarnings("ignore:Skipped unsupported reflection of expression-based index")
def test_reflection_equals_postgres(
    database: ClientDatabase, postgres_database: ClientDatabase
) -> None:
    load_shop_schema(database, postgres_database)
    assert_equal_output(reflect_schema(postgres_database), reflect_schema(database))


def test_orm(database: ClientDatabase) -> None:
    with open_engine(database) as engine:
        for _ in range(2):
            Base.metadata.create_all(engine)
        database.distribute_tables(authors="id", books="id")
        with orm.Session(engine, future=True) as session:
            authors = [
                Author(
                    name=f"author {number}", details={"rank": number},
                    books=[Book(price=number + 1, keywords=["k", str(number)]) for _ in range(2)],
                )
                for number in range(10)
            ]
            session.add_all(authors)
            session.commit()
            assert [author.name for author in authors] == [f"author {n}" for n in range(10)]

            with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
                session.add(Author(name="author 3"))
            page = session.query(Author).options(orm.joinedload(Author.books)).order_by(Author.name)
            assert [[book.price for book in author.books] for author in page[1:3]] == [
                [2, 2], [3, 3]
            ]
            assert session.query(Book).filter(Book.keywords.contains(["4"])).count() == 2
            top_author = session.query(Author).filter(Author.details["rank"].as_integer() == 9)
            session.delete(top_author.with_for_update(skip_locked=True).one())
            insertion = postgresql.insert(Author).values(name="author 0", details={})
            session.execute(insertion.on_conflict_do_update(
                index_elements=["name"], set_={"details": insertion.excluded.details}
            ))
            session.commit()
            assert authors[0].details == {}
            books = session.query(Book).filter_by(genre="novel").yield_per(4)
            assert sum(book.price for book in books) == Decimal(90)
        Base.metadata.drop_all(engine)
        assert sa.inspect(engine).get_table_names() == []
