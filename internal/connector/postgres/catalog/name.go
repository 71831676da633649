package catalog

import (
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Name returns what users call a table: "table" in the schema public, and
// "schema.table" elsewhere. A part with a dot or a double quote in it is quoted.
func Name(schema, table string) string {
	if schema == "public" {
		return namePart(table)
	}
	return namePart(schema) + "." + namePart(table)
}

func namePart(part string) string {
	if strings.ContainsAny(part, `."`) {
		return Quote(part)
	}
	return part
}

var namePattern = regexp.MustCompile(`^(?:("(?:[^"\x00]|"")+"|[^."\x00]+)\.)?("(?:[^"\x00]|"")+"|[^."\x00]+)$`)

// splitName is the reverse of Name. It also takes parts that are quoted or
// qualified without need. A malformed name gives an empty table.
func splitName(name string) (schema, table string) {
	parts := namePattern.FindStringSubmatch(strings.ToValidUTF8(name, "?"))
	switch {
	case parts == nil:
		return "", ""
	case parts[1] == "":
		return "public", unquote(parts[2])
	}
	return unquote(parts[1]), unquote(parts[2])
}

func unquote(part string) string {
	if part[0] != '"' {
		return part
	}
	return strings.ReplaceAll(part[1:len(part)-1], `""`, `"`)
}

// Quote returns an identifier, qualified if it has several parts, as SQL.
func Quote(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// SplitNames returns the schema and the table of each name.
func SplitNames(names []string) (schemas, tables []string) {
	schemas, tables = make([]string, len(names)), make([]string, len(names))
	for i, name := range names {
		schemas[i], tables[i] = splitName(name)
	}
	return schemas, tables
}
