"""What all kinds of clusters share."""

from typing import Any

ROLE_PASSWORD = "secret"

Node = dict[str, Any]
