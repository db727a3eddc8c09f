"""Black-box fault suite: records client requests while nodes fail, and checks the record."""
