"""Runs an application's transactions on PostgreSQL or MongoDB, whichever Tidemark has live."""

import itertools
import os
import random
import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from psycopg_pool import ConnectionPool
from pymongo.database import Database

from ._errors import OutcomeUnknown, TidemarkError, Unavailable, ValueTaken
from ._gateways import Gateways, Side
from ._models import Filled, Models, Row, key_of
from ._rehearsal import Rehearsal
from ._shards import STEP_SECONDS, Present
from ._source import Source
from ._target import Target
from ._try import Verdict
from ._values import settle

__all__ = [
    "Filled",
    "Models",
    "OutcomeUnknown",
    "Result",
    "Row",
    "Side",
    "Source",
    "Target",
    "Tidemark",
    "TidemarkError",
    "Transaction",
    "Unavailable",
    "ValueTaken",
]

T = TypeVar("T")
Transaction = Source | Target


@dataclass(frozen=True)
class Result(Generic[T]):
    """With `repeated`, an earlier try or call has committed, and what its work returned is not known."""

    side: Side
    repeated: bool
    value: T | None


def _pause(tries: int) -> None:
    time.sleep(random.uniform(0, min(0.005 * 2 ** min(tries, 5), 0.1)))


class Tidemark:
    """May be used from many threads. The caller closes the pool and the MongoDB client.

    Only numbers need the token, whose default is $TIDEMARK_TOKEN. A call goes on trying for `timeout` seconds.
    With `rehearsal`, `mongodb` is the scratch database of `tidemark rehearse`, and neither the gateways nor the pool is used.
    """

    def __init__(
        self,
        *,
        gateways: Sequence[str],
        postgres: ConnectionPool[Any],
        mongodb: Database[Any],
        models: Models,
        token: str | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 30,
        rehearsal: bool = False,
    ) -> None:
        if models["format"] != 2:
            raise TidemarkError("the models are of another release than this client, so make them again")
        if models["gatewayFence"]:
            raise TidemarkError("with `fence: gateway`, transactions must go through the gateway")
        if not (gateways or rehearsal) or not all(url.startswith(("http://", "https://")) for url in gateways):
            raise TidemarkError("gateways takes a list of http or https URLs")
        self._gateways = Rehearsal(mongodb) if rehearsal else Gateways(gateways, token or os.environ.get("TIDEMARK_TOKEN", ""), tls)
        self._postgres, self._mongodb, self._models, self._timeout = postgres, mongodb, models, timeout
        self._present = Present(mongodb)

    def transaction(
        self, tables: Sequence[str], work: Callable[[Transaction], T], *, once: tuple[str, Row] | None = None, repeatable: bool = False
    ) -> Result[T]:
        """Runs work in a transaction, and again after a switch, a conflict or a failover. So work must have no other effect.

        `once` is a table and a row, with its whole key, that is inserted first. If that key is there, the transaction has been
        made before, and the work is not run. `repeatable` says that the work only reads, or does no harm if it commits twice.
        """
        names = [*tables, once[0]] if once else tables
        if not names:
            raise TidemarkError("a transaction must name its tables")
        if unknown := set(names) - self._models["tables"].keys():
            raise TidemarkError(f"the models have no table {min(unknown)}")
        used = {name: self._models["tables"][name] for name in names}
        if once:
            once = once[0], settle(used[once[0]], once[1])
            key_of(used[once[0]], once[1])
        deadline, in_doubt, tries = time.monotonic() + self._timeout, False, 0
        work_seconds: float = STEP_SECONDS
        while True:
            tx: Transaction | None = None
            committing, began = False, time.monotonic()
            try:
                side, expired = self._gateways.side(used, afresh=tries > 0)
                tx = Source(used, self._postgres) if side == "source" else Target(used, self._mongodb, self._gateways, self._present)
                tx._begin(expired)
                with tx._limit(work_seconds):
                    filled, value = tx._insert_once(once[0], used[once[0]], once[1]) if once else {}, None
                    if filled is not None:
                        tx.filled, in_doubt = filled, False  # No earlier try has committed, or can now.
                        value = work(tx)
                # After a rollback without the target, only the route keeps this from a healthy shard.
                if side == "target" and self._gateways.side(used, afresh=False).side != side:
                    raise Unavailable("the route has changed")
                committing = True
                tx._commit()
                return Result(side, filled is None, value)
            except Exception as error:
                failure = error
                verdict: Verdict = tx._judge(error, committing) if tx else "retry" if isinstance(error, Unavailable) else "stop"
            finally:
                if tx:
                    tx._end()
            if time.monotonic() - began > 0.9 * STEP_SECONDS:  # Either a server is frozen, or the work is long.
                work_seconds = max(STEP_SECONDS, self._timeout)
            if verdict == "stop" and tx and self._has_left(tx.side, used):
                verdict = "retry"
            in_doubt = in_doubt or (verdict == "unknown" and not repeatable)
            if verdict == "stop" or (in_doubt and not once) or time.monotonic() > deadline:
                if in_doubt:
                    raise OutcomeUnknown("the transaction may or may not have committed") from failure
                raise failure
            _pause(tries)
            tries += 1

    def _has_left(self, side: Side, tables: Iterable[str]) -> bool:
        """A side that has been left fails in many ways."""
        try:
            return self._gateways.side(tables, afresh=True).side != side
        except TidemarkError:
            return False

    def number(self, table: str, sequence: str) -> int:
        """Returns the next number of a sequence that numbers a table's rows."""
        deadline, tries = time.monotonic() + self._timeout, itertools.count()
        while True:
            try:
                return self._gateways.number(table, sequence)
            except Unavailable:
                if time.monotonic() > deadline:
                    raise
            _pause(next(tries))
