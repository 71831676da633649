"""Makes the calls that it reads, a line each, as callInGo does."""

import json
import sys
from contextlib import suppress
from datetime import datetime
from typing import Any

from models import MODELS
from psycopg_pool import ConnectionPool
from pymongo import MongoClient
from tidemark_client import Tidemark, TidemarkError, Transaction, ValueTaken

gateway, postgres, mongodb = sys.argv[1:]
pool = ConnectionPool(postgres, min_size=1, open=True)
mongo: MongoClient[Any] = MongoClient(mongodb)
db = Tidemark(gateways=[gateway], postgres=pool, mongodb=mongo.get_database(), models=MODELS, timeout=120)


def typed(value: dict[str, Any]) -> Any:
    return datetime.fromisoformat(value["$time"]) if "$time" in value else bytes.fromhex(value["$bytes"]) if "$bytes" in value else value


def make(call: dict[str, Any]) -> str:
    held = False

    def work(tx: Transaction) -> bool:
        nonlocal held
        found = True
        for step in call.get("steps", []):
            if step["do"] == "insert":
                with suppress(*[ValueTaken] if step.get("caught") else []):
                    tx.insert(step["table"], step["row"])
            elif step["do"] == "update":
                found = tx.update(step["table"], step["key"], step["row"])
            elif not held:
                held = True
                print("holding", flush=True)
                sys.stdin.readline()
        return found

    try:
        result = db.transaction(call["tables"], work, once=(call["once"]["table"], call["once"]["row"]) if "once" in call else None)
        return f"{'repeated' if result.repeated else 'done' if result.value else 'absent'} on the {result.side}"
    except Exception as error:
        return f"{'taken' if isinstance(error, ValueTaken) else 'refused' if isinstance(error, TidemarkError) else 'failed'}: {error!r}"


with pool, mongo:
    while line := sys.stdin.readline():
        print(make(json.loads(line, object_hook=typed)), flush=True)
