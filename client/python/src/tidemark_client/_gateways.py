import json
import os
import ssl
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from http.client import HTTPException
from typing import Any, Literal
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

from ._errors import TidemarkError, Unavailable

Side = Literal["source", "target"]

ROUTE_SECONDS, NUMBERS_SECONDS = 1, 5
# A block that lasts less than BUSY_SECONDS is followed by one of twice its size. One that is older than STALE_SECONDS is dropped.
BUSY_SECONDS, STALE_SECONDS = 1, 10
LARGEST_BLOCK = 10_000


@dataclass
class Block:
    numbers: deque[int] = field(default_factory=deque)
    size: int = 1
    drawn: float = float("-inf")
    lock: threading.Lock = field(default_factory=threading.Lock)


class Gateways:
    """Asks the gateways for routes and numbers. A route is only a hint, so it is kept until a side refuses."""

    def __init__(self, urls: Sequence[str], token: str, tls: ssl.SSLContext | None) -> None:
        self._urls, self._token, self._tls = [url.rstrip("/") for url in urls], token, tls
        self._routes: dict[str, tuple[Side, int]] = {}
        self._doubted: set[str] = set()
        self._blocks: dict[tuple[int, str, str], Block] = {}

    def side(self, tables: Iterable[str]) -> Side:
        routes = [self._route(table) for table in tables]
        if len({live for live, _ in routes}) == 1:
            return routes[0][0]
        if len({revision for _, revision in routes}) > 1:
            raise Unavailable("the route is changing")
        raise TidemarkError(f"no one side has all of {', '.join(tables)}")

    def doubt(self, tables: Iterable[str]) -> None:
        """Has the next transaction ask again. It goes by the old route if no gateway answers."""
        self._doubted.update(tables)

    def _route(self, table: str) -> tuple[Side, int]:
        if table in self._doubted or table not in self._routes:
            self._doubted.discard(table)
            try:
                for answer in self._ask(f"/v1/route?table={quote(table, safe='')}", ROUTE_SECONDS):
                    self._routes[table] = answer["live"], answer["revision"]
                    if not answer.get("cut_off"):
                        break
            except Unavailable:
                if table not in self._routes:
                    raise
        return self._routes[table]

    def number(self, table: str, sequence: str) -> int:
        block = self._blocks.setdefault((os.getpid(), table, sequence), Block())  # A forked child must not give its parent's numbers.
        with block.lock:
            age = time.monotonic() - block.drawn
            if not block.numbers or age > STALE_SECONDS:
                count = min(2 * block.size, LARGEST_BLOCK) if age < BUSY_SECONDS else 1
                answer = next(self._ask("/v1/numbers", NUMBERS_SECONDS, {"table": table, "sequence": sequence, "count": count}))
                block.numbers, block.size, block.drawn = deque(answer["numbers"]), count, time.monotonic()
            return block.numbers.popleft()

    def _ask(self, path: str, seconds: float, body: object = None) -> Iterator[Any]:
        """Yields one gateway's answer after another, and raises Unavailable after the last. The latest to answer is asked first."""
        cause: Exception | None = None
        for url in self._urls:
            request = Request(url + path)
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
                yield answer
        raise Unavailable("no gateway can answer") from cause
