import json
import random
import re
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import reduce
from typing import Any, Literal
from uuid import UUID, uuid4

import pymongo
from bson import Binary, Decimal128, Int64, Timestamp, json_util
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import ConnectionFailure, OperationFailure, PyMongoError
from pymongo.read_concern import ReadConcern

from ._errors import TidemarkError, Unavailable, ValueTaken
from ._gateways import Gateways
from ._models import Claim, Column, Filled, Row, Table, given, key_of
from ._rehearsal import Rehearsal
from ._try import Try, Verdict
from ._values import EPOCH, settle_value

TRY_SECONDS = 10
# The fence's refusals, what it ends, timeouts and a failover.
PASSING = {13, 371, 11601, 251, 237, 43, 175, 50, 262, 6, 7, 89, 91, 133, 189, 9001, 10107, 11600, 11602, 13435, 13436}

Fields = dict[str, Any]
"""Values by their dotted paths."""


def micros(moment: datetime) -> Int64:
    return Int64(((moment if moment.tzinfo else moment.replace(tzinfo=UTC)) - EPOCH) // timedelta(microseconds=1))


def escape_names(entries: dict[str, Any]) -> dict[str, Any]:
    """Spells the names within a JSON value as the copy does."""
    return {re.sub(r"^\$|\.|%(?=2[E45])", lambda mark: f"%{ord(mark[0]):X}", name): value for name, value in entries.items()}


def integer(text: str) -> int | Decimal128:
    return int(text) if -(2**63) <= int(text) < 2**63 else Decimal128(text)


def convert(kind: str | None, value: Any, element: str | None = None) -> Any:
    """Returns a settled value as a document holds it."""
    match kind, value:
        case _, None:
            return None
        case "array", list():
            return [convert(kind if isinstance(v, list) else element, v, element) for v in value]
        case "json", _:
            return json.loads(json.dumps(value, allow_nan=False), object_hook=escape_names, parse_int=integer)
        case "long", int():
            return Int64(value)
        case "double", int():
            return float(value)
        case "decimal", int() | float() | str() | Decimal():
            return Decimal128(str(value))
        case "uuid", str() | UUID():
            return Binary.from_uuid(UUID(str(value)))
        case "string", int() | Decimal() | UUID():
            return str(value)
        case "micros", datetime():
            return micros(value)
        case "date", datetime() if value.microsecond % 1000:
            return {"date": value, "micros": value.microsecond % 1000}
        case "date", date() if not isinstance(value, datetime):
            return datetime(value.year, value.month, value.day, tzinfo=UTC)
    return value


def fields_of(column: Column, value: Any) -> Fields:
    accompanied = "micros" in column and isinstance(value, datetime)
    fields = {column["field"]: value if accompanied else convert(column["kind"], value, column.get("element"))}
    if "copy" in column:
        fields[column["copy"]] = fields[column["field"]]
    if "micros" in column:
        fields[column["micros"]] = micros(value) if accompanied and value.microsecond % 1000 else None
    return fields


def nest(fields: Fields) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for path, value in fields.items():
        *outer, last = path.split(".")
        reduce(lambda parent, name: parent.setdefault(name, {}), outer, document)[last] = value
    return document


def id_of(table: Table, row: Row) -> Any:
    fields = {path: v for c in key_of(table, row) for path, v in fields_of(c, row[c["name"]]).items() if v is not None}
    return nest(fields)["_id"]


class Target(Try):
    """A transaction on MongoDB. Give each of the driver's calls its session."""

    side: Literal["target"] = "target"

    def __init__(self, tables: dict[str, Table], db: Database[Any], gateways: Gateways | Rehearsal) -> None:
        super().__init__(tables)
        self.db, self._gateways, self._stack = db, gateways, ExitStack()
        self.session = db.client.start_session()
        # The claim has been taken from its holder by then, so the transaction may not commit, even if the work catches this.
        self._taken: ValueTaken | None = None

    def _begin(self) -> None:
        self._stack.enter_context(pymongo.timeout(TRY_SECONDS))
        self.session.start_transaction(ReadConcern("snapshot"), pymongo.WriteConcern("majority", j=True), pymongo.ReadPreference.PRIMARY)

    def _rows(self, table: Table) -> Collection[Any]:
        if "unwritable" in table:
            raise TidemarkError(f"{table['sql']}: {table['unwritable']}")
        return self.db[table["collection"]]

    def _fill(self, name: str, column: Column, filled: Filled) -> Fields:
        match column.get("default"):
            case None:
                constant = json_util.loads(column["constant"])["v"] if "constant" in column else None
                return dict.fromkeys([column["field"], column.get("copy", column["field"])], constant)
            case "now":
                now = datetime.now(UTC)
                return fields_of(
                    column, settle_value(column, column["kind"], now.replace(microsecond=now.microsecond // 1000 * 1000), True)
                )
            case "number" | "uuid":
                filled[column["name"]] = self._gateways.number(name, column["sequence"]) if "sequence" in column else uuid4()
                return fields_of(column, filled[column["name"]])
        raise TidemarkError(f"only PostgreSQL can compute {name}.{column['name']}, so give its value")

    def _insert(self, name: str, table: Table, row: Row) -> Filled:
        given(table, row)
        filled: Filled = {}
        fields: Fields = {}
        for c in table["columns"]:
            made = fields_of(c, row[c["name"]]) if c["name"] in row else self._fill(name, c, filled)
            fields |= {path: v for path, v in made.items() if v is not None or (path == c["field"] and not table["omitNulls"])}
        document = nest(fields)
        if not table["claims"]:
            self._rows(table).insert_one(document, session=self.session)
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
            return self._rows(table).update_one({"_id": {"$eq": owner}}, {"$set": fields}, session=self.session).matched_count > 0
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
        self._rows(table).update_one(query, [{"$set": literals}, {"$replaceWith": {"$setField": blank}}], upsert, session=self.session)

    def _take(self, table: Table, claim: Claim, owner: Any, at: Callable[[str], Any]) -> list[Any] | None:
        """Takes a document's claim, and returns its receipt. That is None if the rule does not cover it."""
        if any(at(path) is None for path in claim["present"]) or any(at(path) is not None for path in claim["absent"]):
            return None
        parts = {str(i): at(path) for i, path in enumerate(claim["fields"])}
        value = parts["0"] if len(parts) == 1 else parts
        claims = self.db[claim["collection"]]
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
        self.session.commit_transaction()

    def _judge(self, error: Exception, committing: bool) -> Verdict:
        if isinstance(error, PyMongoError) and error.has_error_label("TransientTransactionError"):
            return "retry"
        if committing and not self._taken:
            return "unknown"
        lost = isinstance(error, Unavailable | ConnectionFailure) or (isinstance(error, PyMongoError) and error.timeout)
        return "retry" if lost or (isinstance(error, OperationFailure) and error.code in PASSING) else "stop"

    def _end(self) -> None:
        self._stack.close()
        with pymongo.timeout(TRY_SECONDS), suppress(PyMongoError):
            self.session.end_session()
