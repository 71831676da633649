package direct

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/models"
)

// rehearsal stands in for the gateways in the scratch database of `tidemark rehearse`, which has counters of its own.
type rehearsal struct {
	mark *mongo.Collection
	open atomic.Bool
}

func (r *rehearsal) side(ctx context.Context, _ map[string]models.Table, _ bool) (way, error) {
	if !r.open.Load() {
		if mark, err := found(r.mark.FindOne(ctx, bson.M{"_id": "rehearsal", "open": true})); mark == nil {
			return way{}, cmp.Or(err, fmt.Errorf("the database %s has no rehearsal", r.mark.Database().Name()))
		}
		r.open.Store(true)
	}
	return way{side: "target"}, nil
}

// number draws outside the transaction that ctx may have, as a sequence does.
func (r *rehearsal) number(ctx context.Context, _, sequence string) (int64, error) {
	step := bson.A{bson.M{"$set": bson.M{"last": bson.M{"$add": bson.A{"$last", "$step"}}}}}
	after := options.FindOneAndUpdate().SetReturnDocument(options.After)
	counter, err := found(r.mark.FindOneAndUpdate(mongo.NewSessionContext(ctx, nil), bson.M{"_id": "sequence " + sequence}, step, after))
	if counter == nil {
		return 0, cmp.Or(err, fmt.Errorf("the rehearsal has no sequence %s", sequence))
	}
	return counter.Lookup("last").AsInt64(), nil
}
