package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRowThatADriverHoldsDelaysNoOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).live()
	put := func(id, balance int64) side.Txn {
		return side.Txn{f.op(record.Put, id, record.NewRow(record.IntValue(id), record.IntValue(balance), record.TextValue("")))}
	}
	f.ok(f.execute(put(1, 1)...).Err)
	driver, err := f.admin.Client().StartSession()
	f.ok(err)
	defer driver.EndSession(f.ctx)
	f.ok(driver.StartTransaction())
	_, err = f.admin.Collection("accounts").DeleteOne(mongo.NewSessionContext(f.ctx, driver), store.Doc())
	f.ok(err)
	outcomes := f.side.Execute(side.Promptly(f.ctx), 0, []side.Txn{put(1, 2), put(2, 2)})
	f.require(errors.Is(outcomes[0].Err, side.ErrHeld) && outcomes[1].Err == nil, "the outcomes are %v", outcomes)
}
