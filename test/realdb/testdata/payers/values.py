"""Writes what writeValuesInGo does, in the forms that Python has for them."""

import sys
from datetime import date, datetime
from decimal import Decimal
from typing import Any

from models import MODELS
from psycopg_pool import ConnectionPool
from pymongo import MongoClient
from tidemark_client import Row, Tidemark

gateway, postgres, mongodb, *scratch = sys.argv[1:]
pool = ConnectionPool(postgres, min_size=1, open=True)
mongo: MongoClient[Any] = MongoClient(mongodb)
db = Tidemark(gateways=[gateway], postgres=pool, mongodb=mongo.get_database(scratch[0] if scratch else None), rehearsal=bool(scratch), models=MODELS, timeout=600)
fine, naive = datetime.fromisoformat("2027-01-05T01:00:00.623456+02:00"), datetime(2027, 1, 5, 12)

samples: list[Row] = [
    {"at": fine, "local": fine, "day": fine, "coarse": fine, "times": [fine, naive]},
    {"at": naive, "local": naive, "day": date(2027, 1, 5)},
    {"at": "1969-12-31 23:59:59.9995Z", "local": "2027-01-05 12:00", "day": "2027-01-05"},
    {"amount": 0.1 + 0.2, "ratio": 0.1},
    {"amount": Decimal("-1.005")},
    {"amount": -1e-7},
    {"details": {"a.b": 1, "$c": [{"%2E": 2**70, "%20": 3}]}, "plain": {"a": 1}, "notes": [{"a": 1}, "b"]},
]
keys: dict[str, Row] = {
    "events": {"client": "python", "at": fine, "amount": 1.005, "code": "ab"},
    "instants": {"at": datetime.fromisoformat("2027-01-05T12:00:00.000002Z")},
}
with pool, mongo:
    for n, sample in enumerate(samples):
        db.transaction(["samples"], lambda tx: tx.insert("samples", {"client": "python", "n": str(n), "side": tx.side, **sample}))
    for table, row in keys.items():
        db.transaction([], lambda tx: None, once=(table, row))
        db.transaction([table], lambda tx: tx.update(table, {**row, "amount": "1.01"}, {"side": tx.side}))
    db.transaction(["events"], lambda tx: tx.update("events", keys["events"], {"side": "rounded"}))
