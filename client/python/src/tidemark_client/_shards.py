"""What a transaction on a sharded cluster needs, and the driver does not do: a snapshot of the present, and no lock left behind."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import pymongo
from bson import Timestamp
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import OperationFailure, PyMongoError
from pymongo.read_concern import ReadConcern

from ._errors import Unavailable

STEP_SECONDS = 10
"""How long one call to MongoDB may take."""
PATIENCE_SECONDS = 0.25
"""How long a read of the present holds up the next."""
RELEASE_SECONDS = 0.5
"""How long each step in freeing a transaction's locks may take."""
LOCK_LIFE_SECONDS = 60
"""How long MongoDB keeps a transaction that nobody ends."""

UNAUTHORIZED = 13
PRIMARY = pymongo.ReadPreference.PRIMARY
DURABLE = pymongo.WriteConcern("majority", j=True)


def visit(collection: Collection[Any], session: ClientSession) -> None:
    """Reaches every shard of a collection, and no document: a timestamp sorts after any key."""
    collection.find_one(hint=[("_id", 1)], min={"_id": Timestamp(1, 0)}, session=session)


class Reads:
    """Those of one set of collections. All who wait share one that began after they arrived."""

    def __init__(self, db: Database[Any], collections: frozenset[str]) -> None:
        self._db, self._collections = db, collections
        self._changed = threading.Condition()
        # When the latest read that has succeeded began, and when the next may begin.
        self._covered = self._turn = float("-inf")

    def _read_permitted(self, collections: frozenset[str]) -> None:
        """It leaves out a collection that the login may not read, such as one that it only inserts into."""
        try:
            self._read(collections)
        except OperationFailure as error:
            if error.code != UNAUTHORIZED:
                raise
            for name in collections if len(collections) > 1 else ():
                self._read_permitted(frozenset([name]))

    def _read(self, collections: frozenset[str]) -> None:
        """The commit shows that true primaries have answered. A linearizable read would too, but can wait 100 ms for the journal."""
        with self._db.client.start_session() as session:
            try:
                with pymongo.timeout(STEP_SECONDS):
                    session.start_transaction(ReadConcern("local"), DURABLE, PRIMARY)
                    for name in collections:
                        visit(self._db[name], session)
                    try:
                        session.commit_transaction()
                    except PyMongoError as error:
                        raise Unavailable("the shards have not confirmed a read") from error
            finally:
                abort(session)

    def cover(self) -> None:
        arrived = time.monotonic()
        with self._changed:
            while self._covered <= arrived and (wait := min(self._turn, arrived + STEP_SECONDS) - time.monotonic()) > 0:
                self._changed.wait(wait)
            if self._covered > arrived:
                return
            begun, covered = time.monotonic(), self._covered
            self._turn = turn = begun + PATIENCE_SECONDS
        try:
            self._read_permitted(self._collections)
            covered = begun
        finally:
            with self._changed:
                self._covered = max(self._covered, covered)
                if self._turn == turn:
                    self._turn = begun
                self._changed.notify_all()


class Present:
    """A router takes a snapshot at the latest time that it has heard of, so that may lack what another router has acknowledged.

    The driver passes on the latest time in any reply. So a reply from each shard's true primary brings the next snapshot to the present.
    """

    def __init__(self, db: Database[Any]) -> None:
        self._db = db
        self._sharded: bool | None = None
        self._reads: dict[frozenset[str], Reads] = {}

    def catch_up(self, collections: frozenset[str]) -> None:
        if self._sharded is None:
            with pymongo.timeout(STEP_SECONDS):
                self._sharded = self._db.command("hello").get("msg") == "isdbgrid"
        if self._sharded:
            self._reads.setdefault(collections, Reads(self._db, collections)).cover()


def abort(session: ClientSession) -> None:
    if session.in_transaction:
        with pymongo.timeout(RELEASE_SECONDS), suppress(PyMongoError):
            session.abort_transaction()


def release(db: Database[Any], session: ClientSession, collections: Iterable[str], passes: Callable[[Exception], bool]) -> None:
    """Frees the locks of a session's last transaction, and ends the session.

    A shard drops a transaction that it has not prepared when it meets the session's next, through any router.
    """
    left, deadline = deque(collections), time.monotonic() + LOCK_LIFE_SECONDS
    with session:
        while left and time.monotonic() < deadline:
            name = left.popleft()
            try:
                session.start_transaction(ReadConcern("local"), read_preference=PRIMARY)
                with pymongo.timeout(RELEASE_SECONDS):
                    visit(db[name], session)
            except PyMongoError as error:
                if passes(error):
                    left.append(name)
                    time.sleep(RELEASE_SECONDS / 5)
            abort(session)
