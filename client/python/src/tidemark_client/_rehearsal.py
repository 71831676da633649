from collections.abc import Iterable
from typing import Any

from pymongo import ReturnDocument
from pymongo.database import Database

from ._errors import TidemarkError
from ._gateways import Way


class Rehearsal:
    """Stands in for the gateways in the scratch database of `tidemark rehearse`, which has counters of its own."""

    def __init__(self, db: Database[Any]) -> None:
        self._mark, self._open = db["_tidemark.rehearsal"], False

    def side(self, tables: Iterable[str], afresh: bool) -> Way:
        self._open = self._open or self._mark.find_one({"_id": "rehearsal", "open": True}) is not None
        if not self._open:
            raise TidemarkError(f"the database {self._mark.database.name} has no rehearsal")
        return Way("target", expired=False)

    def number(self, table: str, sequence: str) -> int:
        step = [{"$set": {"last": {"$add": ["$last", "$step"]}}}]
        counter = self._mark.find_one_and_update({"_id": f"sequence {sequence}"}, step, return_document=ReturnDocument.AFTER)
        if counter is None:
            raise TidemarkError(f"the rehearsal has no sequence {sequence}")
        return int(counter["last"])
