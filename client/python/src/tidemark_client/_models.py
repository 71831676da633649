"""What `tidemark models --as python` says of the tables, and what both sides' transactions share."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import Any, Literal, NotRequired, TypedDict
from uuid import UUID

from ._errors import TidemarkError

Row = Mapping[str, Any]
"""Values by the names of their columns."""

Filled = dict[str, int | UUID]
"""The numbers and UUIDs that an insert has filled in."""

Verdict = Literal["stop", "retry", "unknown"]


class Column(TypedDict):
    name: str
    key: NotRequired[bool]
    field: str
    kind: str
    element: NotRequired[str]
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


class Try(ABC):
    """One try at a transaction, on one side."""

    def __init__(self, tables: dict[str, Table]) -> None:
        self._tables = tables
        self.filled: Filled = {}
        """What was filled in for the row of `once`."""

    def insert(self, table: str, row: Row) -> Filled:
        """Inserts a row with its defaults, numbers and claims."""
        return self._insert(table, self._table(table), row)

    def update(self, table: str, key: Row, values: Row) -> bool:
        """Sets some columns outside the key, with their claims, and reports whether the row is there."""
        columns = given(self._table(table), values)
        if not columns or any(column.get("key") for column in columns):
            raise TidemarkError("an update sets columns outside the key")
        return self._update(self._table(table), key, values)

    def _table(self, name: str) -> Table:
        if name not in self._tables:
            raise TidemarkError(f"the transaction does not name the table {name}")
        return self._tables[name]

    @abstractmethod
    def _begin(self) -> None: ...

    @abstractmethod
    def _insert(self, name: str, table: Table, row: Row) -> Filled: ...

    @abstractmethod
    def _insert_once(self, name: str, table: Table, row: Row) -> Filled | None:
        """Inserts a row unless its key is there. If it is, the commit waits until no failover can undo that row."""

    @abstractmethod
    def _update(self, table: Table, key: Row, values: Row) -> bool: ...

    @abstractmethod
    def _commit(self) -> None: ...

    @abstractmethod
    def _judge(self, error: Exception, committing: bool) -> Verdict:
        """Says what may follow a failure."""

    @abstractmethod
    def _end(self) -> None:
        """Rolls back, unless the commit has been sent."""
