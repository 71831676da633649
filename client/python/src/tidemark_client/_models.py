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
    type: str
    """That of its values, or of its elements."""
    scale: NotRequired[int]
    tick: NotRequired[int]
    width: NotRequired[int]
    padded: NotRequired[bool]
    like: NotRequired[str]
    unlike: NotRequired[str]
    example: NotRequired[str]
    notNull: NotRequired[bool]
    omitsNull: NotRequired[bool]
    refusal: NotRequired[str]
    copy: NotRequired[str]
    micros: NotRequired[str]
    exact: NotRequired[str]
    constant: NotRequired[str]
    default: NotRequired[str]
    sequence: NotRequired[str]
    zone: NotRequired[str]
    generated: NotRequired[bool]
    inputs: NotRequired[list[str]]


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


def stored(table: Table, row: Row) -> list[Column]:
    """Returns those of them that PostgreSQL does not compute itself."""
    return [column for column in given(table, row) if not column.get("generated")]


def check_update(table: Table, values: Row) -> None:
    if not stored(table, values) or any(column.get("key") for column in given(table, values)):
        raise TidemarkError("an update sets columns outside the key, and not only generated ones")
    for column in table["columns"]:
        if column["name"] not in values and values.keys() & column.get("inputs", []):
            raise TidemarkError(f"only PostgreSQL can compute {table['sql']}.{column['name']}, so give its new value too")


def key_of(table: Table, row: Row) -> list[Column]:
    """Returns the columns of the primary key, all of which the row must give."""
    key = [column for column in table["columns"] if column.get("key")]
    if lacking := [column["name"] for column in key if row.get(column["name"]) is None]:
        raise TidemarkError(f"the key of {table['sql']} needs {lacking[0]}")
    return key
