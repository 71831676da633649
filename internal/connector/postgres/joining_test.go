package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTableThatJoinsAClosedSideEndsOnlyItsOwnUsers(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	f.exec("CREATE TABLE refund (id int PRIMARY KEY)")
	f.replan()
	deploy := f.session(pgtest.App).do("BEGIN; LOCK acct IN SHARE ROW EXCLUSIVE MODE")
	report := f.session(pgtest.App).do("BEGIN; TABLE refund")
	f.ok(f.side.Reshape(f.ctx))
	deploy.do("COMMIT")
	f.require(report.try("COMMIT") != nil, "a reader of the table outlasted its closing")
}
