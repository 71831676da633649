"""How a document holds a settled value."""

import json
import re
from datetime import UTC, date, datetime, timedelta
from functools import reduce
from typing import Any
from uuid import UUID

from bson import Binary, Decimal128, Int64, json_util
from bson.codec_options import CodecOptions, DatetimeConversion
from bson.datetime_ms import DatetimeMS

from ._models import Column, Row, Table, key_of

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
EXTREMES = {"Infinity": 2**63 - 1, "-Infinity": -(2**63)}

EXACT: CodecOptions[dict[str, Any]] = CodecOptions(datetime_conversion=DatetimeConversion.DATETIME_MS)
"""Reads give each value back as it is stored, whatever the client's own settings are."""

Fields = dict[str, Any]
"""Values by their dotted paths."""


def kind_of(column: Column) -> str:
    """Returns that of its values, or of their elements."""
    return column.get("element", column["kind"])


def micros(moment: datetime) -> Int64:
    return Int64(((moment if moment.tzinfo else moment.replace(tzinfo=UTC)) - EPOCH) // timedelta(microseconds=1))


def escape_names(entries: dict[str, Any]) -> dict[str, Any]:
    """Spells the names within a JSON value as the copy does."""
    return {re.sub(r"^\$|\.|%(?=2[E45])", lambda mark: f"%{ord(mark[0]):X}", name): value for name, value in entries.items()}


def integer(text: str) -> int | Decimal128:
    return int(text) if -(2**63) <= int(text) < 2**63 else Decimal128(text)


def fraction(text: str) -> float | Decimal128:
    """A double would lose the zero of 1.0, which jsonb keeps."""
    return Decimal128(text) if text.endswith(".0") else float(text)


def decimal_of(column: Column, text: str) -> Decimal128 | str:
    """A decimal stays a string if no Decimal128 gives it back."""
    whole, _, places = text.removeprefix("-").partition(".")
    digits = (whole + places).lstrip("0")
    excess = max(len(digits) - 34, len(places) - 6176)
    if excess <= 0:
        return Decimal128(text)
    spare = 0 if column.get("padded") or ("scale" not in column and places) else len(digits) - len(digits.rstrip("0"))
    if excess > spare or excess - len(places) > 6111:
        return text
    return Decimal128(f"{'-' if text.startswith('-') else ''}{digits[:-excess]}e{excess - len(places)}")


def convert(column: Column, value: Any) -> Any:
    match kind_of(column), value:
        case _, None:
            return None
        case _, list():
            return [convert(column, element) for element in value]
        case "json", _:
            return json.loads(value, object_hook=escape_names, parse_int=integer, parse_float=fraction)
        case "long", _:
            return Int64(value)
        case "decimal", _:
            return decimal_of(column, str(value))
        case "uuid", _:
            return Binary.from_uuid(UUID(value))
        case "string", _:
            return str(value)
        case "micros", _:
            return micros(value) if isinstance(value, datetime) else Int64(EXTREMES[value])
        case "date", str():
            return DatetimeMS(EXTREMES[value])
        case "date", datetime():
            rest = value.microsecond % 1000
            return {"date": value, "micros": rest} if rest and "micros" not in column else value
        case "date", date():
            return datetime(value.year, value.month, value.day, tzinfo=UTC)
    return value


def fields_of(column: Column, value: Any) -> Fields:
    """Returns a column's value under each of its paths. A companion that is not needed is None."""
    normal = value
    if column.get("key") and column["type"] == "decimal" and "scale" not in column and "." in value:
        normal = value.rstrip("0").removesuffix(".")  # All spellings of a number are one key.
    fields = {column["field"]: convert(column, normal)}
    if "copy" in column:
        fields[column["copy"]] = fields[column["field"]]
    if "micros" in column:
        fields[column["micros"]] = micros(value) if isinstance(value, datetime) and value.microsecond % 1000 else None
    if "exact" in column:
        fields[column["exact"]] = None if normal == value else convert(column, value)
    return fields


def constant_of(constant: str) -> Fields:
    options = json_util.CANONICAL_JSON_OPTIONS.with_options(datetime_conversion=DatetimeConversion.DATETIME_MS)
    return dict(json_util.loads(constant, json_options=options))


def nest(fields: Fields) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for path, value in fields.items():
        *outer, last = path.split(".")
        reduce(lambda parent, name: parent.setdefault(name, {}), outer, document)[last] = value
    return document


def id_of(table: Table, row: Row) -> Any:
    fields = {path: v for c in key_of(table, row) for path, v in fields_of(c, row[c["name"]]).items() if v is not None}
    return nest(fields)["_id"]
