package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestReplayChecksARowInTheTimeZoneThatClientsSet(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz CONSTRAINT opening CHECK (extract(hour FROM at) = 9))")
	f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; INSERT INTO t VALUES (1, '2000-01-01 00:00+00')")
	f.cutOver()
	knownbug.Expect(t, "what a client sets as it connects is not seen", "opening", f.apply(f.put("t", 2, 0)))
}
