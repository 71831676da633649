package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestChangeThatIsCompletedFromTheTableSaysSo(t *testing.T) {
	f := parallel(t, toasted)
	f.exec(`UPDATE acct SET id = 3000 WHERE id = 9; UPDATE acct SET id = 3001 WHERE id = 8; DELETE FROM acct WHERE id = 3001; UPDATE acct SET id = 3002 WHERE id = 100`)
	var reread []bool
	for _, change := range f.changes(f.start) {
		reread = append(reread, change.Reread)
	}
	f.require(fmt.Sprint(reread) == "[false true false true false false false]", "the changes that say so are %v", reread)
}

// A table with every_version needs each of them.
func TestLogHasEveryVersionOfAMovedRowWithALargeValue(t *testing.T) {
	for _, identity := range []string{"FULL", "DEFAULT"} {
		t.Run(identity, func(t *testing.T) {
			f := parallel(t, toasted+"ALTER TABLE acct REPLICA IDENTITY "+identity)
			f.exec(`UPDATE acct SET id = 3000 WHERE id = 9`)
			f.exec(`DELETE FROM acct WHERE id = 3000`)
			var verdict error
			if moved := f.changes(f.start)[1]; moved.Kind != side.Put {
				verdict = errors.New("the version under the new key is missing from the log")
			}
			if identity == "FULL" {
				f.ok(verdict)
			} else {
				knownbug.Expect(t, "every_version misses versions of a row with a large value whose key changes", "is missing", verdict)
			}
		})
	}
}
