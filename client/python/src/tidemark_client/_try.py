"""What both sides' transactions share."""

from abc import ABC, abstractmethod
from typing import Literal

from ._errors import TidemarkError
from ._models import Filled, Row, Table, given, key_of
from ._values import settle

Verdict = Literal["stop", "retry", "unknown"]


class Try(ABC):
    """One try at a transaction, on one side."""

    def __init__(self, tables: dict[str, Table]) -> None:
        self._tables = tables
        self.filled: Filled = {}
        """What was filled in for the row of `once`."""

    def insert(self, table: str, row: Row) -> Filled:
        """Inserts a row with its defaults, numbers and claims."""
        return self._insert(table, self._table(table), settle(self._table(table), row))

    def update(self, table: str, key: Row, values: Row) -> bool:
        """Sets some columns outside the key, with their claims, and reports whether the row is there."""
        columns = given(self._table(table), values)
        if not columns or any(column.get("key") for column in columns):
            raise TidemarkError("an update sets columns outside the key")
        sought = {column["name"]: key[column["name"]] for column in key_of(self._table(table), key)}
        return self._update(self._table(table), settle(self._table(table), sought, rounded=False), settle(self._table(table), values))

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
