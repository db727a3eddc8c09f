import pytest

from harness.session import Session
from integration.logical_replication.consumer import SCHEMA, Consumer


@pytest.fixture
def session(database):
    database.session_type = Session
    session = database.open_session()
    session.run_query(SCHEMA)
    return session


@pytest.fixture
def consumer(database, session):
    consumer = Consumer(database)
    consumer.create_slot()
    consumer.start_stream()
    yield consumer
    consumer.connection.close()
