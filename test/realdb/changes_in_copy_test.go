package realdb

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The rows that have been loaded grow and the others shrink, so nearly all that is left to read is read for a note.
func TestRowsThatChangedInAStagedCopyAreReadAgainWithinMaxRate(t *testing.T) {
	const rate, grown = 100_000, 40_000_000
	m := prepare(t, setup{file: fmt.Sprintf("max_rate: %dkB\n", rate/1000), schema: stagedTable("acct")})
	m.startStaged("acct")
	staging := m.collectionsLike("staged")[0]
	clitest.Eventually(t, "more staged rows", func() bool { return m.count(staging, bson.M{}) >= 20 })
	m.cli.Must("throttle", "--hold", "1h")
	var loaded []string
	for _, document := range m.find(staging, bson.M{}) {
		loaded = append(loaded, fmt.Sprint(document.Lookup("_id").AsInt64()))
	}
	each := grown / len(loaded)
	m.sql(fmt.Sprintf("UPDATE acct SET note = '' WHERE id NOT IN (%[1]s); UPDATE acct SET bal = 1, note = repeat('y', %[2]d) WHERE id IN (%[1]s)", strings.Join(loaded, ","), each))
	clitest.Eventually(t, "the changes to be noted", func() bool { return m.cli.Status().Replay.Changes >= 1000 })
	m.wantDocuments(0, staging, bson.M{"bal": 1})
	began := time.Now()
	m.cli.Must("throttle", "--hold", "0")
	// The cap would let a sixth of them through in this time.
	for ; time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if read := m.count("acct", bson.M{"bal": 1}) * int64(each); read > grown/2 {
			t.Fatalf("%d bytes were read again in %v, at a max_rate of %d", read, time.Since(began), rate)
		}
	}
	if status := m.cli.Status(); status.Copy.Limit != api.WaitForThrottle || len(m.collectionsLike("staged")) > 0 {
		t.Fatalf("the copy waits for %q, with %q staged", status.Copy.Limit, m.collectionsLike("staged"))
	}

	locker := m.pg.Connect(m, pgtest.Admin)
	m.did(locker.Exec(t.Context(), "BEGIN; LOCK TABLE acct"))
	m.unthrottle()
	m.awaitBlocker(`read table "acct" on the source`)
	if status := m.cli.Status(); status.Copy.Limit != api.WaitForRereads || strings.Contains(strings.Join(status.Blockers, "\n"), "indexes") {
		t.Fatalf("the copy waits for %q, and the blockers are %q", status.Copy.Limit, status.Blockers)
	}
	m.did(locker.Exec(t.Context(), "COMMIT"))
	m.settle()
	m.prove()
}
