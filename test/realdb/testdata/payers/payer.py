"""Pays as payInGo does, until its input ends."""

import itertools
import os
import sys
import threading
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from decimal import Decimal
from typing import Any

from models import MODELS, AccountsDocument
from psycopg.errors import UniqueViolation
from psycopg_pool import ConnectionPool
from pymongo import MongoClient
from pymongo.collection import Collection
from tidemark_client import OutcomeUnknown, Tidemark, Transaction, ValueTaken

gateway, postgres, mongodb = sys.argv[1:]
pool = ConnectionPool(postgres, min_size=2, open=True)
client: MongoClient[Any] = MongoClient(mongodb)
db = Tidemark(gateways=[gateway], postgres=pool, mongodb=client.get_database(), models=MODELS, timeout=600)
tables = ["accounts", "payments"]
ended, counter = threading.Event(), itertools.count()


def pay(name: str, n: int) -> str:
    row = {"id": name, "account": 1 + n % 100, "reference": name, "fee": Decimal("0.10"), "details": {"tags": ["a", 1.5]}}
    once = ("payments", row) if n % 3 else None

    def work(tx: Transaction) -> None:
        if not once:
            tx.insert("payments", row)
        if tx.side == "source":
            tx.sql.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [row["account"]])
        else:
            accounts: Collection[AccountsDocument] = tx.db.accounts
            accounts.update_one({"_id": row["account"]}, {"$inc": {"balance": 1}}, session=tx.session)
        tx.update("payments", {"id": name}, {"reference": "$" + name, "state": "sent"})

    def twin(tx: Transaction) -> None:
        with suppress(ValueTaken):  # The transaction must fail all the same.
            tx.insert("payments", row | {"id": name + "-twin", "reference": "$" + name})

    try:
        result = db.transaction(tables, work, once=once)
    except OutcomeUnknown:
        if once:
            raise
        return "unknown"
    if n % 3 == 1:
        assert db.transaction(tables, work, once=once).repeated, f"{name} was made again"
        try:
            db.transaction(tables, twin)
        except (ValueTaken, UniqueViolation):
            pass
        else:
            raise AssertionError(f"{name} has a twin")
    return result.side + "-repeated" * result.repeated


def payer() -> None:
    while not ended.wait(0.02):
        n = next(counter)
        os.write(1, f"python-{n} {pay(f'python-{n}', n)} {db.number('payments', 'payments_number_seq')}\n".encode())


def await_end() -> None:
    os.read(0, 1)
    ended.set()


threading.Thread(target=await_end, daemon=True).start()
with pool, client, ThreadPoolExecutor() as threads:
    done, _ = wait([threads.submit(payer), threads.submit(payer)], return_when=FIRST_EXCEPTION)
    ended.set()
    for each in done:
        each.result()
