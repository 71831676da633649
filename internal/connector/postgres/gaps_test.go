package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// succeeded is the verdict on a statement that should have been refused.
func succeeded(err error) error {
	if err == nil {
		return errors.New("it was not refused")
	}
	return nil
}

func TestClosedTableIsNotDumpedUnderANewRight(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.cutOver()
	late := f.session(f.user("late", "IN ROLE pg_read_all_data"))
	f.ok(f.side.KeepFence(f.ctx))
	knownbug.Expect(t, "a new member of pg_read_all_data dumps a closed table", "not refused", succeeded(late.dump("acct")))
}

func TestVirtualColumnBesideALargeInputIsARiskToEveryVersion(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), `CREATE TABLE doc (id int PRIMARY KEY, n int, body text STORAGE EXTERNAL, size int GENERATED ALWAYS AS (n + length(body)) VIRTUAL);
		INSERT INTO doc VALUES (1, 0, repeat('a', 50000))`)
	f.table("doc").EveryVersion = true
	f.prepare()
	f.wantRisks("doc.large_values", "doc.size.versions")
}
