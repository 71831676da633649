package value

import "fmt"

// inputs has the SQL that reads a text as each of the common types. The server has casts of its own only among the kinds of text.
var inputs = map[string]string{
	"text": "%s", "character varying": "%s::varchar", "bpchar": "%s::pg_catalog.bpchar", "name": "%s::pg_catalog.name",
	"boolean": input("boolin", ""), "smallint": input("int2in", ""), "integer": input("int4in", ""), "bigint": input("int8in", ""),
	"real": input("float4in", ""), "double precision": input("float8in", ""), "numeric": input("numeric_in", unmodified),
	"bytea": input("byteain", ""), "uuid": input("uuid_in", ""), "json": input("json_in", ""), "jsonb": input("jsonb_in", ""),
	"timestamp with time zone": input("timestamptz_in", unmodified), "timestamp without time zone": input("timestamp_in", unmodified), "date": input("date_in", ""),
}

const unmodified = ", 0, -1"

func input(function, more string) string {
	return "pg_catalog." + function + "(pg_catalog.textout(%s)" + more + ")"
}

// FromText returns SQL that reads a text by a type's input function. A cast would run any that the database has been given in its place.
// The type is named as format_type does. The input functions of arrays, enums and their like cannot be called by name, and json_to_record calls any.
func FromText(text, typeSQL string) string {
	if format, known := inputs[typeSQL]; known {
		return fmt.Sprintf(format, text)
	}
	return fmt.Sprintf("(SELECT parsed.v FROM pg_catalog.json_to_record(pg_catalog.json_build_object('v', %s)) AS parsed (v %s))", text, typeSQL)
}

// ToText is the reverse of FromText.
func ToText(expression string) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.num_nulls(%[1]s) = 0 THEN pg_catalog.concat(%[1]s) END", expression)
}
