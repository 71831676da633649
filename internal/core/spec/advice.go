package spec

import (
	"fmt"
	"strings"
)

// ClaimsLine returns the entry of a migration file's mapping that gives a table claims.
func ClaimsLine(table string) string { return quote(table) + ": {claims: true}" }

// ShardKeyLine returns the entry that gives a table a shard key.
func ShardKeyLine(table string, columns []string) string {
	quoted := make([]string, len(columns))
	for i, column := range columns {
		quoted[i] = quoteValue(column)
	}
	return fmt.Sprintf("%s: {shard_key: [%s]}", quote(table), strings.Join(quoted, ", "))
}
