package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestOldRowIsSparedAsSoonAsItsCheckComes(t *testing.T) {
	t.Parallel()
	table := checkedAccounts()
	table.Checks = nil
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table)
	f.liveWith(account(1, 5, ""))
	revised := *f.table
	revised.Checks = checkedAccounts().Checks
	f.config.Tables, f.config.PlanRevision = []*record.Table{&revised}, 1
	f.side = f.open()
	f.ok(f.side.Reshape(f.ctx))
	passes := func() error {
		catalog, err := f.side.catalog(f.ctx)
		f.ok(err)
		return f.admin.Collection("accounts").FindOne(f.ctx, catalog["accounts"].Options.Validator).Err()
	}
	knownbug.Expect(t, "an old row fails the validator until a scan has found it", "no documents", passes())
	f.ok(f.side.SpareOldRows(f.ctx, &revised))
	f.ok(passes())
}
