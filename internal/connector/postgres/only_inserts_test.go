package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestTableThatAnotherPublicationKeepsFromUpdatesTakesReplaysInserts(t *testing.T) {
	f := parallel(t, `CREATE TABLE filtered (id int PRIMARY KEY, region varchar(2)); CREATE PUBLICATION eu FOR TABLE filtered WHERE (region = 'eu');
		CREATE TABLE listed (id int PRIMARY KEY, region text UNIQUE); CREATE PUBLICATION regions FOR TABLE listed (region)`)
	f.cutOver()
	for _, table := range []string{"filtered", "listed"} {
		f.ok(f.apply(f.put(table, 1, "eu")))
		f.ok(f.apply(f.put(table, 1, "eu"), f.put(table, 2, "us"), f.remove(table, 3)))
		for _, change := range []side.Change{f.put(table, 1, "uk"), f.remove(table, 1)} {
			err := f.apply(f.put(table, 4, "jp"), change)
			rejected, ok := errors.AsType[*side.RejectedError](err)
			f.require(ok && len(rejected.Rows) == 1 && strings.Contains(err.Error(), "publication"), "%s: got error %v", table, err)
		}
		f.want("SELECT string_agg(region, ' ' ORDER BY id) FROM "+table, "eu us")
	}
}
