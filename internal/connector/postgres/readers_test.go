package postgres_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestReaderThatIsSharedAfterTheCloseIsNamedUnlessWithAnAdministrator(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	reader := f.user("reader", "IN ROLE payments")
	f.admin("CREATE ROLE rds_superuser")
	f.user("master", "IN ROLE rds_superuser, "+reader)
	f.config.Readers = []string{reader}
	f.wantNoRefusal()
	f.side = f.open()
	f.prepare()
	f.cutOver()
	for _, change := range []string{"SELECT", "CREATE USER clerk IN ROLE " + reader, "REVOKE " + reader + " FROM clerk"} {
		f.admin(change)
		f.ok(f.side.KeepFence(f.ctx))
		outlook, err := f.side.TendLog(f.ctx)
		f.ok(err)
		shared, named := strings.HasPrefix(change, "CREATE"), strings.Contains(fmt.Sprint(outlook.Warnings), "clerk")
		err = f.session(reader).dump("acct")
		f.require(named == shared && (err != nil) == shared, "after %s the dump gave %v, with the warnings %q", change, err, outlook.Warnings)
	}
}
