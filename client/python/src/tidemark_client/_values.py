"""A driver and PostgreSQL read, round and respell a value. Here that is done first, so that either side gets the same row, or neither."""

import json
import math
import re
import struct
from datetime import UTC, date, datetime, time, timedelta
from decimal import MAX_PREC, ROUND_HALF_UP, Context, Decimal
from enum import Enum
from typing import Any
from uuid import UUID

from bson import Binary, Decimal128

from ._documents import EPOCH, fields_of, kind_of
from ._errors import TidemarkError
from ._models import Column, Row, Table, given

MOST_DIMENSIONS = 6
DECIMAL = re.compile(r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,4})?|NaN|-?Infinity", re.ASCII)
TRUTHS = {"true": True, "t": True, "1": True, "false": False, "f": False, "0": False}


class Unfit(Exception):
    """Says what to give instead, and quotes no value."""


def text_of(value: Any) -> str:
    """Goes by the value, whatever a subclass prints."""
    match value:
        case str():
            return "".join(value)
        case bool():
            return "true" if value else "false"
        case int():
            return int.__repr__(value)
        case float():
            return float.__repr__(value) if math.isfinite(value) else str(Decimal(value))
        case Decimal():
            return Decimal.__str__(value)
        case UUID():
            return UUID.__str__(value)
        case Enum():
            return value.name
    raise Unfit("give a string or a number")


def number_of(value: Any) -> Decimal:
    if not DECIMAL.fullmatch(text := text_of(value).strip()):
        raise Unfit("the value is no number")
    return Decimal(text)


def settle_integer(value: Any, bits: int) -> int:
    number = number_of(value)
    if not number.is_finite() or number != int(number):
        raise Unfit("the number is not an integer")
    if not -(2 ** (bits - 1)) <= number < 2 ** (bits - 1):
        raise Unfit(f"the number does not fit in {bits} bits")
    return int(number)


def settle_float(value: Any, single: bool) -> float:
    exact = number_of(value)
    number: float = struct.unpack("<f", struct.pack("<f", float(exact)))[0] if single else float(exact)
    if exact.is_finite() and (math.isinf(number) or (exact and not number)):
        raise Unfit("the number is out of range")
    return number


def settle_decimal(column: Column, value: Any, rounded: bool) -> str:
    """Spells a number as PostgreSQL prints it. That keeps 15 digits of a double."""
    number = number_of(f"{float(value):.15g}" if isinstance(value, float) and math.isfinite(value) else value)
    if "scale" in column and number.is_finite():
        scaled = number.quantize(Decimal(f"1e{-column['scale']}"), ROUND_HALF_UP, Context(prec=MAX_PREC))
        number = scaled if rounded or scaled == number else number
    return f"{number:zf}"


def settle_time(column: Column, value: Any, rounded: bool) -> date | str:
    """A time with no zone is in UTC, whatever the session's is. An infinity is a text, and so is a time that is kept as one."""
    if isinstance(value, str) and value.lower() in ("infinity", "-infinity"):
        return value.title()
    value = datetime.fromisoformat(value) if isinstance(value, str) else value
    if not isinstance(value, date):
        raise Unfit("give a datetime, a date or a text in the form of ISO 8601")
    moment = value if isinstance(value, datetime) else datetime.combine(value, time())
    moment = moment.astimezone(UTC) if moment.tzinfo else moment.replace(tzinfo=UTC)
    if column["type"] == "date":
        return moment.date().isoformat() if kind_of(column) == "string" else moment.date()
    if rounded and "tick" in column:
        tick = timedelta(microseconds=column["tick"])
        moment = EPOCH + (moment - EPOCH + tick / 2) // tick * tick
    moment = moment if column["type"] == "timestamp" else moment.replace(tzinfo=None)
    return moment.isoformat(timespec="microseconds").replace("+00:00", "Z") if kind_of(column) == "string" else moment


def refuse_constant(_: str) -> None:
    raise Unfit("JSON has no NaN or infinity")


def settle_json(column: Column, value: Any) -> str:
    text = text_of(value) if isinstance(value, str) and kind_of(column) == "string" else json.dumps(value)
    json.loads(text, parse_constant=refuse_constant)
    if column["type"] == "jsonb" and "\\u0000" in text.replace("\\\\", ""):
        raise Unfit("jsonb cannot hold NUL")
    return text


def settle_text(column: Column, value: Any) -> str:
    text = re.sub(r"(\.\d*[1-9])0+", r"\1", value.isoformat()) if isinstance(value, time) else text_of(value)
    if "\0" in text:
        raise Unfit("a text cannot hold NUL")
    if "like" in column and (
        not re.fullmatch(column["like"], text, re.ASCII) or ("unlike" in column and re.search(column["unlike"], text, re.ASCII))
    ):
        raise Unfit(f'write it as PostgreSQL prints it, in the style of "{column["example"]}"')
    return text.rstrip(" ").ljust(column["width"]) if "width" in column else text


def settle_scalar(column: Column, value: Any, rounded: bool) -> Any:
    if isinstance(value, Decimal128):
        value = value.to_decimal()
    elif isinstance(value, Binary) and value.subtype == 4:
        value = value.as_uuid()
    match column["type"]:
        case _ if value is None:
            return None
        case "json" | "jsonb":
            return settle_json(column, value)
        case "bool":
            if (truth := TRUTHS.get(text_of(value).lower())) is None:
                raise Unfit("give True or False")
            return truth
        case "int16" | "int32" | "int64":
            return settle_integer(value, int(column["type"][3:]))
        case "float32" | "float64":
            return settle_float(value, column["type"] == "float32")
        case "decimal":
            return settle_decimal(column, value, rounded)
        case "bytes":
            if not isinstance(value, bytes | bytearray | memoryview):
                raise Unfit("give bytes")
            return bytes(value)
        case "uuid":
            return str(UUID(text_of(value)))
        case "date" | "timestamp" | "local_timestamp":
            return settle_time(column, value, rounded)
    return settle_text(column, value)


def shape_of(value: Any) -> tuple[int, ...]:
    """Returns the lengths of an array's dimensions."""
    if not isinstance(value, list):
        return ()
    first, *others = {shape_of(inner) for inner in value} or {()}
    if others or 0 in first or len(first) >= MOST_DIMENSIONS:
        raise Unfit(f"an array's rows must have one length, which is not zero, in up to {MOST_DIMENSIONS} dimensions")
    return len(value), *first


def settle_value(column: Column, value: Any, rounded: bool) -> Any:
    def each(inner: Any) -> Any:
        return [each(element) for element in inner] if isinstance(inner, list) else settle_scalar(column, inner, rounded)

    if "refusal" in column:
        raise Unfit(column["refusal"])
    if value is None and column.get("notNull"):
        raise Unfit("the column takes no null")
    if value is None or column["kind"] != "array":
        return settle_scalar(column, value, rounded)
    if not shape_of(value):
        raise Unfit("give a list")
    return each(value)


def settle(table: Table, row: Row, rounded: bool = True) -> Row:
    """Returns a row as its table would store it, with JSON and decimals as text.

    A key that is only looked for is not rounded, since it could then find another row.
    """
    settled = {}
    for column in given(table, row):
        try:
            settled[column["name"]] = settle_value(column, row[column["name"]], rounded)
            fields_of(column, settled[column["name"]])  # What no document can hold is refused on either side.
        except (Unfit, ValueError, TypeError, ArithmeticError) as error:
            why = error if isinstance(error, Unfit) else "the value does not suit the column"
            raise TidemarkError(f"{table['sql']}.{column['name']}: {why}") from error
    return settled
