package postgres_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestServerWithNoLimitOnASlotsLogIsRefused(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "max_slot_wal_keep_size = -1"), acct)
	f.require(!f.problem(f.check(), "no limit on the log").Warning, "it is only a warning")
	f.runFixes("no limit on the log")
}

// No such release is installed, so the check's query is given each number in place of the server's own.
func TestReleasesThatLoseChangesInDecodingAreRefused(t *testing.T) {
	f := parallel(t, acct)
	query, err := os.ReadFile("sql/server_checks.sql")
	f.ok(err)
	for version, refusals := range map[int]string{150013: "1", 150014: "0", 160009: "1", 160010: "0", 170005: "1", 170006: "0", 180000: "0"} {
		posing := strings.Replace(string(query), "current_setting('server_version_num')", fmt.Sprintf("concat(%d)", version), 1)
		f.want("SELECT count(*) FROM (\n"+posing+") AS problems (text, fix, warning) WHERE NOT warning", refusals)
	}
}
