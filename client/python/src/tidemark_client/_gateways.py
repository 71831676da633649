import json
import os
import ssl
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPException
from typing import Any, Literal, NamedTuple
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

from ._errors import TidemarkError, Unavailable

Side = Literal["source", "target"]

ROUTE_SECONDS, NUMBERS_SECONDS = 1, 5
# A rollback that cannot close the target waits for the routes' life to end.
ROUTE_LIFE_SECONDS = 2
RENEW_SECONDS = ROUTE_LIFE_SECONDS / 2
# A block that lasts less than BUSY_SECONDS is followed by one of twice its size. One that is older than STALE_SECONDS is dropped.
BUSY_SECONDS, STALE_SECONDS = 1, 10
LARGEST_BLOCK = 10_000

NO_ROUTE = "no gateway can say which side is live"


class Way(NamedTuple):
    """The side to use. With `expired` it is the source, as the gateways said before they fell silent."""

    side: Side
    expired: bool


@dataclass
class Route:
    """A gateway's answer to a question that was sent at `asked`."""

    live: Side
    revision: int
    final: bool
    asked: float
    due: float
    """When to ask again, in the background."""
    unanswered: bool = False

    def expired(self) -> bool:
        return not self.final and time.monotonic() - self.asked > ROUTE_LIFE_SECONDS


@dataclass
class Block:
    numbers: deque[int] = field(default_factory=deque)
    size: int = 1
    drawn: float = float("-inf")
    lock: threading.Lock = field(default_factory=threading.Lock)


class Gateways:
    """Asks the gateways for routes and numbers."""

    def __init__(self, urls: Sequence[str], token: str, tls: ssl.SSLContext | None) -> None:
        self._urls, self._token, self._tls = [url.rstrip("/") for url in urls], token, tls
        self._routes: dict[str, Route] = {}
        self._blocks: dict[tuple[int, str, str], Block] = {}

    def side(self, tables: Iterable[str], afresh: bool) -> Way:
        """With `afresh` it asks the gateways first."""
        routes = [self._route(table, afresh) for table in tables]
        if len({route.live for route in routes}) > 1:
            if len({route.revision for route in routes}) > 1:
                raise Unavailable("the route is changing")
            raise TidemarkError(f"no one side has all of {', '.join(tables)}")
        way = Way(routes[0].live, any(route.expired() for route in routes))
        if way.expired and way.side != "source":
            raise Unavailable(NO_ROUTE)
        return way

    def _route(self, table: str, afresh: bool) -> Route:
        known = self._routes.get(table)
        if not known or afresh or (known.expired() and not known.unanswered):
            return self._renew_in_use(table)
        if not known.final and time.monotonic() > known.due:
            known.due = time.monotonic() + RENEW_SECONDS + ROUTE_SECONDS * len(self._urls)
            threading.Thread(target=self._renew_quietly, args=(table,), daemon=True).start()
        return known

    def _renew_quietly(self, table: str) -> None:
        with suppress(TidemarkError):  # Whoever finds the route expired asks again.
            self._renew_in_use(table)

    def _renew_in_use(self, table: str) -> Route:
        known, route = self._routes.get(table), self._renew(table)
        if route.final and not (known and known.final):
            threading.Thread(target=self._renew_idle, daemon=True).start()
        return route

    def _renew_idle(self) -> None:
        """The idle tables have most likely moved for good too, and the gateways may be gone by their next use."""
        for table in list(self._routes):
            with suppress(TidemarkError):
                if not self._routes[table].final:
                    self._renew(table)

    def _renew(self, table: str) -> Route:
        """Returns the old route if no gateway answers."""
        route = None
        try:
            for answer, asked in self._ask(f"/v1/route?table={quote(table, safe='')}", ROUTE_SECONDS):
                route = Route(answer["live"], answer["revision"], answer.get("final", False), asked, asked + RENEW_SECONDS)
                if not answer.get("cut_off"):
                    break
        except Unavailable:
            if not route and table not in self._routes:
                raise
        if not route:
            route = self._routes[table]
            route.due, route.unanswered = time.monotonic() + RENEW_SECONDS, True
            return route
        self._routes[table] = route
        return route

    def number(self, table: str, sequence: str) -> int:
        block = self._blocks.setdefault((os.getpid(), table, sequence), Block())  # A forked child must not give its parent's numbers.
        with block.lock:
            age = time.monotonic() - block.drawn
            if not block.numbers or age > STALE_SECONDS:
                count = min(2 * block.size, LARGEST_BLOCK) if age < BUSY_SECONDS else 1
                answer, _ = next(self._ask("/v1/numbers", NUMBERS_SECONDS, {"table": table, "sequence": sequence, "count": count}))
                block.numbers, block.size, block.drawn = deque(answer["numbers"]), count, time.monotonic()
            return block.numbers.popleft()

    def _ask(self, path: str, seconds: float, body: object = None) -> Iterator[tuple[Any, float]]:
        """Yields each gateway's answer and when it was asked, and then raises Unavailable. The latest to answer is asked first."""
        cause: Exception | None = None
        for url in self._urls:
            request, asked = Request(url + path), time.monotonic()
            if body is not None:
                request = Request(url + path, json.dumps(body).encode(), {"Authorization": f"Bearer {self._token}"})
            try:
                with urlopen(request, timeout=seconds, context=self._tls) as response:
                    answer = json.load(response)
            except HTTPError as error:
                with error:
                    cause = TidemarkError(f"{url}: {error.read().decode(errors='replace').strip()}")
                if error.code < 500:
                    raise cause from None
            except (OSError, HTTPException, ValueError) as error:
                cause = error
            else:
                self._urls = [url, *(other for other in self._urls if other != url)]
                yield answer, asked
        raise Unavailable("no gateway can answer") from cause
