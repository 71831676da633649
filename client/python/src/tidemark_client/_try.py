"""What both sides' transactions share."""

import threading
from abc import ABC, abstractmethod
from contextlib import AbstractContextManager, nullcontext
from typing import Literal

from ._errors import TidemarkError
from ._models import Filled, Row, Table, check_update, key_of
from ._values import settle

Verdict = Literal["stop", "retry", "unknown"]


class Try(ABC):
    """One try at a transaction, on one side."""

    def __init__(self, tables: dict[str, Table]) -> None:
        self._tables = tables
        self._turn = threading.Lock()  # One write's statements must not come between another's.
        self.filled: Filled = {}
        """What was filled in for the row of `once`."""

    def insert(self, table: str, row: Row) -> Filled:
        """Inserts a row with its defaults, numbers and claims."""
        with self._turn:
            return self._insert(table, self._table(table), settle(self._table(table), row))

    def update(self, table: str, key: Row, values: Row) -> bool:
        """Sets some columns outside the key, with their claims, and reports whether the row is there."""
        check_update(self._table(table), values)
        sought = {column["name"]: key[column["name"]] for column in key_of(self._table(table), key)}
        with self._turn:
            return self._update(self._table(table), settle(self._table(table), sought, rounded=False), settle(self._table(table), values))

    def _table(self, name: str) -> Table:
        if name not in self._tables:
            raise TidemarkError(f"the transaction does not name the table {name}")
        return self._tables[name]

    @abstractmethod
    def _begin(self, expired: bool) -> None:
        """With `expired`, no gateway has said of late that this side is live."""

    def _limit(self, seconds: float) -> AbstractContextManager[object]:
        """Bounds the driver's calls within it, where the driver can."""
        return nullcontext()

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
