package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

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

func TestOldRowTakesUpdatesThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	table := checkedAccounts()
	table.Checks[1].WhenSet = true
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), table)
	f.liveWith(account(1, 5, ""))
	earlier := doc("$or", bson.A{doc("$jsonSchema", doc("title", validatorTitle+"0"))})
	f.okay(durably(f.ctx, f.admin, doc("collMod", "accounts", "validator", earlier, "validationLevel", "moderate")))
	pay := func() error {
		_, err := f.admin.Collection("accounts").UpdateByID(f.ctx, 1, doc("$inc", doc("balance", 1)))
		return err
	}
	f.ok(pay())
	f.side = f.open()
	f.ok(f.side.UndoLateWork(f.ctx))
	knownbug.Expect(t, "an upgrade freezes old rows until a scan has found them", "failed validation", pay())
	f.ok(f.side.SpareOldRows(f.ctx, f.table))
	f.ok(pay())
}
