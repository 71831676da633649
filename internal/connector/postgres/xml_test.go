package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestXMLThatPrintsWithANewlineFirstComesBack(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, `CREATE DOMAIN letter AS xml; CREATE TABLE msg (id int PRIMARY KEY, body xml, own letter, many xml[]);
			INSERT INTO msg SELECT n, x, x, ARRAY[x, x]
			FROM unnest(ARRAY[E'<?xml version="1.0"?>\n\n<a/>', E'\n\n\n<a/>', E'\n<a/>', E'\n\n', '', E'<?xml version="1.1"?>\n\n<a/>']::xml[]) WITH ORDINALITY AS t (x, n)`)
		before := f.scan("msg")
		f.cutOver()
		for key, row := range before {
			f.ok(f.apply(side.Change{Kind: side.Put, Table: f.table("msg"), Key: record.Key(key), Row: row}))
		}
		f.same("the rows that came back", f.scan("msg"), before)
	})
}
