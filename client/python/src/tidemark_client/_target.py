import random
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from datetime import UTC, datetime
from functools import reduce
from typing import Any, Literal
from uuid import uuid4
from zoneinfo import ZoneInfo

import pymongo
from bson import Timestamp
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import ConnectionFailure, DuplicateKeyError, OperationFailure, PyMongoError
from pymongo.read_concern import ReadConcern

from ._documents import EXACT, Fields, constant_of, fields_of, id_of, nest
from ._errors import TidemarkError, Unavailable, ValueTaken
from ._gateways import Gateways
from ._models import Claim, Column, Filled, Row, Table, given
from ._rehearsal import Rehearsal
from ._shards import DURABLE, PRIMARY, STEP_SECONDS, Present, abort, release
from ._try import Try, Verdict
from ._values import settle_value

# The fence's refusals, what it ends, timeouts and a failover.
PASSING = {13, 371, 11601, 251, 237, 43, 175, 50, 262, 6, 7, 89, 91, 133, 189, 9001, 10107, 11600, 11602, 13435, 13436}
NO_SUCH_TRANSACTION = 251


def is_transient(error: Exception) -> bool:
    return isinstance(error, PyMongoError) and error.has_error_label("TransientTransactionError")


def passes(error: Exception) -> bool:
    lost = isinstance(error, Unavailable | ConnectionFailure) or (isinstance(error, PyMongoError) and error.timeout)
    return lost or is_transient(error) or (isinstance(error, OperationFailure) and error.code in PASSING)


class Target(Try):
    """A transaction on MongoDB. Give each of the driver's calls its session."""

    side: Literal["target"] = "target"

    def __init__(self, tables: dict[str, Table], db: Database[Any], gateways: Gateways | Rehearsal, present: Present) -> None:
        super().__init__(tables)
        self.db, self._gateways, self._present = db, gateways, present
        self.session = db.client.start_session()
        # The transaction may not commit after this, even if the work catches it: a claim has been taken from its holder by then.
        self._taken: ValueTaken | None = None
        # An abort may not reach all of its shards.
        self._adrift = False

    def _begin(self, expired: bool) -> None:
        self._present.catch_up(frozenset(table["collection"] for table in self._tables.values()))
        self.session.start_transaction(ReadConcern("snapshot"), DURABLE, PRIMARY)

    def _limit(self, seconds: float) -> AbstractContextManager[object]:
        return pymongo.timeout(seconds)

    @contextmanager
    def _writing(self, table: Table) -> Iterator[Collection[Any]]:
        try:
            yield self._rows(table)
        except DuplicateKeyError as error:
            self._taken = ValueTaken("another row has the key or a unique value")
            raise self._taken from error

    def _rows(self, table: Table) -> Collection[Any]:
        if "unwritable" in table:
            raise TidemarkError(f"{table['sql']}: {table['unwritable']}")
        return self.db.get_collection(table["collection"], EXACT)

    def _fill(self, name: str, column: Column, filled: Filled) -> Fields:
        match column.get("default"):
            case None if "constant" in column:
                return constant_of(column["constant"])
            case None if column.get("notNull"):
                raise TidemarkError(f"{name}.{column['name']} has no default, so give its value")
            case None:
                return {column["field"]: None}
            case "now":
                now = datetime.now(ZoneInfo(column["zone"]) if "zone" in column else UTC)
                return fields_of(column, settle_value(column, now.replace(microsecond=now.microsecond // 1000 * 1000, tzinfo=None), True))
            case "number" | "uuid":
                filled[column["name"]] = self._gateways.number(name, column["sequence"]) if "sequence" in column else uuid4()
                return fields_of(column, settle_value(column, filled[column["name"]], True))
        raise TidemarkError(f"only PostgreSQL can compute {name}.{column['name']}, so give its value")

    def _insert(self, name: str, table: Table, row: Row) -> Filled:
        given(table, row)
        filled: Filled = {}
        fields: Fields = {}
        for c in table["columns"]:
            made = fields_of(c, row[c["name"]]) if c["name"] in row else self._fill(name, c, filled)
            fields |= {path: v for path, v in made.items() if v is not None or (path == c["field"] and not c.get("omitsNull"))}
        document = nest(fields)
        if not table["claims"]:
            with self._writing(table) as rows:
                rows.insert_one(document, session=self.session)
            return filled
        for claim in table["claims"]:
            fields[claim["receipt"]] = self._take(table, claim, document["_id"], fields.get)
        # Only a pipeline passes the validator. No document matches, so one that has the key makes it a duplicate.
        self._set(table, {"_id": document["_id"], "_tidemark_none": {"$exists": True}}, fields, upsert=True)
        return filled

    def _insert_once(self, name: str, table: Table, row: Row) -> Filled | None:
        found = self._rows(table).find_one({"_id": {"$eq": id_of(table, row)}}, {"_id": True}, session=self.session)
        return None if found else self._insert(name, table, row)

    def _update(self, table: Table, key: Row, values: Row) -> bool:
        owner = id_of(table, key)
        fields = {path: v for c in given(table, values) for path, v in fields_of(c, values[c["name"]]).items()}
        claims = [claim for claim in table["claims"] if fields.keys() & {*claim["fields"], *claim["present"], *claim["absent"]}]
        if not claims:
            with self._writing(table) as rows:
                return rows.update_one({"_id": {"$eq": owner}}, {"$set": fields}, session=self.session).matched_count > 0
        old = self._rows(table).find_one({"_id": {"$eq": owner}}, session=self.session)
        if old is None:
            return False

        def at(path: str) -> Any:
            return fields[path] if path in fields else reduce(lambda outer, name: (outer or {}).get(name), path.split("."), old)

        for claim in claims:
            fields[claim["receipt"]] = self._take(table, claim, owner, at)
        self._set(table, {"_id": owner}, fields, upsert=False)
        return True

    def _set(self, table: Table, query: dict[str, Any], fields: Fields, upsert: bool) -> None:
        literals = {path: {"$literal": value} for path, value in fields.items() if path.split(".")[0] != "_id"}
        blank = {"input": "$$ROOT", "field": "_tidemark_blank.ts", "value": Timestamp(0, 0)}
        with self._writing(table) as rows:
            rows.update_one(query, [{"$set": literals}, {"$replaceWith": {"$setField": blank}}], upsert, session=self.session)

    def _take(self, table: Table, claim: Claim, owner: Any, at: Callable[[str], Any]) -> list[Any] | None:
        """Takes a document's claim, and returns its receipt. That is None if the rule does not cover it."""
        if any(at(path) is None for path in claim["present"]) or any(at(path) is not None for path in claim["absent"]):
            return None
        parts = {str(i): at(path) for i, path in enumerate(claim["fields"])}
        value = parts["0"] if len(parts) == 1 else parts
        claims = self.db.get_collection(claim["collection"], EXACT)
        if not claims.find_one({"_id": {"_tidemark_complete": random.randrange(256)}}, session=self.session):
            raise Unavailable(f"the claims of {claim['rule']} are being filled in")
        take = {"$set": {"owner": owner}, "$inc": {"takes": 1}}
        if old := claims.find_one_and_update({"_id": {"$eq": value}}, take, upsert=True, session=self.session):
            holder = {"_id": {"$eq": old["owner"], "$ne": owner}, claim["receipt"]: [old["owner"], value]}
            if self._rows(table).find_one(holder, {"_id": True}, session=self.session):
                self._taken = ValueTaken(f"another row has the value under {claim['rule']}")
                raise self._taken
        return [owner, value]

    def _commit(self) -> None:
        if self._taken:
            raise self._taken
        with pymongo.timeout(STEP_SECONDS):
            self.session.commit_transaction()

    def _judge(self, error: Exception, committing: bool) -> Verdict:
        answered = isinstance(error, ValueTaken) or (isinstance(error, OperationFailure) and not error.timeout)
        self._adrift = (committing and not self._taken) or (self.session.in_transaction and not answered)
        if self._taken and isinstance(error, OperationFailure) and error.code == NO_SUCH_TRANSACTION:
            return "stop"  # The duplicate has ended the transaction.
        if committing and not self._taken and not is_transient(error):
            return "unknown"
        return "retry" if passes(error) else "stop"

    def _end(self) -> None:
        abort(self.session)
        if not self._adrift:
            self.session.end_session()
            return
        locked = [user["collection"] for table in self._tables.values() for user in (table, *table["claims"])]
        threading.Thread(target=release, args=(self.db, self.session, locked, passes), daemon=True).start()
