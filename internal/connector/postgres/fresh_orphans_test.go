package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestOrphanThatReplayHasJustWrittenIsListed(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent); INSERT INTO child VALUES (6, 1)")
	f.cutOver()
	f.ok(f.apply(f.put("child", 7, 9), f.remove("parent", 1)))
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: {Generation: 9, Position: side.EndOf(0)}}))
	f.admin("UPDATE _tidemark.doubts SET noted = clock_timestamp()")
	listed := ""
	f.ok(f.side.Orphans(f.ctx, func(o side.Orphan) { listed += string(o.Name) }))
	f.require(listed == "[6][7]", "the orphans are %q", listed)
}
