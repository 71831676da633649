package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestScansTakeMoreConnectionsOnlyWhereTheServerHasThemToSpare(t *testing.T) {
	t.Parallel()
	const scans = 8
	f := prepared(t, ownDatabase(t), acct)
	copyAtOnce := func() {
		for _, err := range fanout.All(50*scans, scans, func(int) error { return f.tryToCopy() }) {
			f.ok(err)
		}
	}
	const own = "SELECT count(*) %s FROM pg_stat_activity WHERE application_name = 'tidemark'"
	f.admin(fmt.Sprint("ALTER ROLE ", pgtest.Migrator, " CONNECTION LIMIT ", f.text(fmt.Sprintf(own, "+ 5"))))
	copyAtOnce()
	f.admin(fmt.Sprint("ALTER ROLE ", pgtest.Migrator, " CONNECTION LIMIT -1"))
	before := f.text(fmt.Sprintf(own, ""))
	for f.text(fmt.Sprintf(own, ">= 4 + "+before)) != "true" {
		copyAtOnce()
	}
}
