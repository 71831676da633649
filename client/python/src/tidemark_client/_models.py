"""What `tidemark models --as python` says of the tables."""

from collections.abc import Mapping
from typing import Any, NotRequired, TypedDict
from uuid import UUID

from ._errors import TidemarkError

Row = Mapping[str, Any]
"""Values by the names of their columns."""

Filled = dict[str, int | UUID]
"""The numbers and UUIDs that an insert has filled in."""


class Column(TypedDict):
    name: str
    key: NotRequired[bool]
    field: str
    kind: str
    element: NotRequired[str]
    type: NotRequired[str]
    """That of its values, or of its elements. Models of an earlier release lack it and the next three."""
    scale: NotRequired[int]
    tick: NotRequired[int]
    width: NotRequired[int]
    copy: NotRequired[str]
    micros: NotRequired[str]
    constant: NotRequired[str]
    default: NotRequired[str]
    sequence: NotRequired[str]


class Claim(TypedDict):
    rule: str
    collection: str
    receipt: str
    fields: list[str]
    present: list[str]
    absent: list[str]


class Table(TypedDict):
    sql: str
    collection: str
    columns: list[Column]
    claims: list[Claim]
    omitNulls: bool
    unwritable: NotRequired[str]


class Models(TypedDict):
    format: int
    gatewayFence: bool
    tables: dict[str, Table]


def given(table: Table, row: Row) -> list[Column]:
    """Returns the columns that a row gives."""
    if unknown := row.keys() - {column["name"] for column in table["columns"]}:
        raise TidemarkError(f"the models have no column {min(unknown)} in {table['sql']}")
    return [column for column in table["columns"] if column["name"] in row]


def key_of(table: Table, row: Row) -> list[Column]:
    """Returns the columns of the primary key, all of which the row must give."""
    key = [column for column in table["columns"] if column.get("key")]
    if lacking := [column["name"] for column in key if row.get(column["name"]) is None]:
        raise TidemarkError(f"the key of {table['sql']} needs {lacking[0]}")
    return key
