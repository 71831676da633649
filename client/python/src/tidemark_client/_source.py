from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import date
from typing import Any, Literal
from uuid import UUID

import psycopg
from psycopg.rows import tuple_row
from psycopg_pool import ConnectionPool, PoolClosed

from ._errors import TidemarkError, Unavailable, ValueTaken
from ._gateways import NO_ROUTE
from ._models import Column, Filled, Row, Table, key_of, stored
from ._try import Try, Verdict

# The fence's refusal, a conflict, a standby, a full server, a lost connection and a shutdown.
PASSING = ("42501", "40001", "40P01", "25006", "53300", "08", "57P")
# A lost connection, and a server that is failing. Any other state is a refusal of the commit, as a deferred trigger's can be.
DOUBTFUL = ("08", "40003", "53", "57", "58", "XX")


def quote(column: Column) -> str:
    return '"' + column["name"].replace('"', '""') + '"'


def parameter(value: Any) -> Any:
    """A text takes its column's type, and an array's elements must be of one."""
    if isinstance(value, list):
        return [parameter(element) for element in value]
    return value.isoformat() if isinstance(value, date) else value


def parameters(columns: list[Column], row: Row) -> list[Any]:
    return [parameter(row[c["name"]]) for c in columns]


def equal(columns: list[Column]) -> list[str]:
    return [f"{quote(c)} = ${i + 1}" for i, c in enumerate(columns)]


class Source(Try):
    """A transaction on PostgreSQL."""

    side: Literal["source"] = "source"

    def __init__(self, tables: dict[str, Table], pool: ConnectionPool[Any]) -> None:
        super().__init__(tables)
        self._pool = pool
        self._connection: psycopg.Connection[Any] | None = None
        # Why the commit fails, if the work catches this and goes on.
        self._taken: ValueTaken | None = None

    @property
    def sql(self) -> psycopg.Connection[Any]:
        if self._connection is None:
            raise TidemarkError("the transaction has ended")
        return self._connection

    @contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except psycopg.errors.UniqueViolation as error:
            self._taken = ValueTaken(f"another row has the value under {error.diag.constraint_name}")
            raise self._taken from error

    def _execute(self, statement: str, values: list[Any]) -> psycopg.RawCursor[tuple[Any, ...]]:
        with self._writing():
            return psycopg.RawCursor(self.sql, row_factory=tuple_row).execute(statement, values)

    def _begin(self, expired: bool) -> None:
        self._connection = self._pool.getconn()
        # Outside a transaction, the work's own `with sql.transaction()` would commit.
        self._execute("BEGIN" if self.sql.autocommit else "SELECT", [])
        # A login that may write shows that the source is open. A reader may also read it when it is closed.
        writable = "SELECT t FROM unnest($1::text[]) t WHERE has_table_privilege(t, 'INSERT, UPDATE, DELETE')"
        if expired and not self._execute(writable, [[table["sql"] for table in self._tables.values()]]).fetchone():
            raise Unavailable(NO_ROUTE)

    def _insert(self, name: str, table: Table, row: Row) -> Filled:
        return self._insert_with(table, row, "") or {}

    def _insert_once(self, name: str, table: Table, row: Row) -> Filled | None:
        key = key_of(table, row)
        failure: Exception | None = None
        try:
            if (filled := self._insert_with(table, row, f"ON CONFLICT ({', '.join(map(quote, key))}) DO NOTHING")) is not None:
                return filled
        except (psycopg.Error, ValueTaken) as error:
            if isinstance(error, psycopg.Error) and (error.sqlstate or "08").startswith(PASSING):
                raise
            failure = error
        # The table's triggers have run before the key was met. They may have written, or have refused what was applied before.
        self._execute("ROLLBACK AND CHAIN", [])
        # A commit waits for a synchronous standby only if it has logged something.
        answer = f"SELECT pg_logical_emit_message(true, 'tidemark answer', '') FROM {table['sql']} WHERE {' AND '.join(equal(key))}"
        if self._execute(answer, parameters(key, row)).fetchone():
            return None
        raise failure or TidemarkError(
            f"{table['sql']} neither took the row of once nor shows its key, as if a trigger or a policy were in the way"
        )

    def _insert_with(self, table: Table, row: Row, clause: str) -> Filled | None:
        columns = stored(table, row)
        drawn = [c for c in table["columns"] if c["name"] not in row and c.get("default") in ("number", "uuid")]
        places = ", ".join(f"${i + 1}" for i in range(len(columns)))
        values = f"({', '.join(map(quote, columns))}) OVERRIDING SYSTEM VALUE VALUES ({places})" if columns else "DEFAULT VALUES"
        returning = ", ".join([quote(c) + ("::int8::text" if c["default"] == "number" else "::text") for c in drawn] or ["true"])
        found = self._execute(f"INSERT INTO {table['sql']} {values} {clause} RETURNING {returning}", parameters(columns, row)).fetchone()
        if found is None:
            return None
        return {c["name"]: int(text) if c["default"] == "number" else UUID(text) for c, text in zip(drawn, found, strict=False)}

    def _update(self, table: Table, key: Row, values: Row) -> bool:
        changed, where = stored(table, values), key_of(table, key)
        terms = equal(changed + where)
        statement = f"UPDATE {table['sql']} SET {', '.join(terms[: len(changed)])} WHERE {' AND '.join(terms[len(changed) :])}"
        return self._execute(statement, parameters(changed, values) + parameters(where, key)).rowcount > 0

    def _commit(self) -> None:
        if self.sql.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
            raise self._taken or TidemarkError("a statement failed and its error was caught, so the transaction was rolled back")
        with self._writing():
            self.sql.commit()

    def _judge(self, error: Exception, committing: bool) -> Verdict:
        if not isinstance(error, psycopg.Error):
            return (
                "retry" if isinstance(error, Unavailable) else "unknown" if committing and not isinstance(error, TidemarkError) else "stop"
            )
        code = error.sqlstate or ""
        if committing and (not code or code.startswith(DOUBTFUL)):
            return "unknown"
        if code == "25006":
            self.sql.close()
        lost = not isinstance(error, PoolClosed) if self._connection is None else self.sql.closed
        return "retry" if lost or code.startswith(PASSING) else "stop"

    def _end(self) -> None:
        if self._connection is not None:
            with suppress(psycopg.Error):
                self.sql.rollback()
            self._pool.putconn(self.sql)
            self._connection = None
