"""A driver and PostgreSQL round a value, or give it a zone. Here that is done first, so that either side gets the same row."""

import json
import struct
from datetime import UTC, date, datetime, time, timedelta
from decimal import MAX_PREC, ROUND_HALF_UP, Context, Decimal
from typing import Any

from ._errors import TidemarkError
from ._models import Column, Row, Table, given

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def settle_time(column: Column, value: date, rounded: bool) -> date:
    """A time with no zone is in UTC, whatever the session's is."""
    moment = value if isinstance(value, datetime) else datetime.combine(value, time())
    moment = moment.astimezone(UTC) if moment.tzinfo else moment.replace(tzinfo=UTC)
    if column["type"] == "date":
        return moment.date()
    if rounded and "tick" in column:
        tick = timedelta(microseconds=column["tick"])
        moment = EPOCH + (moment - EPOCH + tick / 2) // tick * tick
    return moment if column["type"] == "timestamp" else moment.replace(tzinfo=None)


def settle_decimal(column: Column, value: int | float | str | Decimal, rounded: bool) -> Decimal:
    number = Decimal(f"{value:.15g}" if isinstance(value, float) else value)  # PostgreSQL keeps so many digits of a double.
    if rounded and "scale" in column and number.is_finite() and int(number.as_tuple().exponent) < -column["scale"]:
        return number.quantize(Decimal(1).scaleb(-column["scale"]), ROUND_HALF_UP, Context(prec=MAX_PREC))
    return number


def time_text(column: Column, value: date | str, rounded: bool) -> str:
    try:
        moment = settle_time(column, datetime.fromisoformat(value) if isinstance(value, str) else value, rounded)
    except ValueError:
        return str(value)  # It may be Infinity. Either side judges it.
    return moment.isoformat(timespec="microseconds").replace("+00:00", "Z") if isinstance(moment, datetime) else moment.isoformat()


def decimal_text(column: Column, value: int | float | str | Decimal, rounded: bool) -> str:
    """Spells a number as PostgreSQL prints it."""
    number = settle_decimal(column, value, rounded)
    filled = f"{number:z.{max(column['scale'], 0)}f}" if "scale" in column else f"{number:zf}"
    return filled if Decimal(filled) == number else f"{number:f}"


def settle_value(column: Column, kind: str | None, value: Any, rounded: bool) -> Any:
    match kind, column.get("type"), value:
        case _, _, None:
            return None
        case "array", _, list():
            return [settle_value(column, kind if isinstance(v, list) else column.get("element"), v, rounded) for v in value]
        case "date" | "micros", str(), str() | date():
            return settle_time(column, datetime.fromisoformat(value) if isinstance(value, str) else value, rounded)
        case "decimal", _, int() | float() | str() | Decimal():
            return settle_decimal(column, value, rounded)
        case "int" | "long", _, str():
            return int(value)
        case "double", "float32", int() | float() | str() | Decimal():
            return struct.unpack("<f", struct.pack("<f", float(value)))[0]
        case "double", _, str() | Decimal():
            return float(value)
        case "string", "json" | "jsonb", dict() | list():
            return json.dumps(value, allow_nan=False)
        case "string", "date" | "local_timestamp" | "timestamp", str() | date():
            return time_text(column, value, rounded)
        case "string", "decimal", int() | float() | str() | Decimal():
            return decimal_text(column, value, rounded)
        case "string", "uuid", str():
            return value.lower()
        case "string", _, str():
            return value.ljust(column["width"]) if "width" in column else value
    return value


def settle(table: Table, row: Row, rounded: bool = True) -> Row:
    """Returns a row as its table would store it. A key that is only looked for is not rounded, since it could then find another row."""
    settled = {}
    for column in given(table, row):
        try:
            settled[column["name"]] = settle_value(column, column["kind"], row[column["name"]], rounded)
        except (ValueError, ArithmeticError) as error:
            raise TidemarkError(f"{table['sql']}.{column['name']}: the value does not suit the column") from error
    return settled
