package mongo

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// depositsCollection has one document for each migration.
const depositsCollection = mapping.ReservedPrefix + ".plans"

type deposit struct {
	Migration string `bson:"_id"`
	Order     int64  `bson:"order"`
	Sealed    []byte `bson:"sealed"`
}

func (s *Side) deposits() *mongo.Collection {
	return s.DB.Collection(depositsCollection, options.Collection().SetWriteConcern(call.Durable))
}

// Deposit implements side.Holder.
func (s *Side) Deposit(ctx context.Context, order uint64, sealed []byte) error {
	d := deposit{s.Config.Migration, int64(order), sealed}
	replace := func() error {
		_, err := s.deposits().ReplaceOne(ctx, call.Doc("_id", d.Migration, "order", call.Doc("$not", call.Doc("$gt", d.Order))), d, options.Replace().SetUpsert(true))
		return err
	}
	err := replace()
	if mongo.IsDuplicateKeyError(err) { // Either a later one is there, or any other has just been inserted.
		err = replace()
	}
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// Deposits implements side.Holder.
func (s *Side) Deposits(ctx context.Context) (map[string][]byte, error) {
	cursor, err := s.deposits().Find(ctx, call.Doc())
	stored, err := call.All[bson.Raw](ctx, cursor, err)
	found := map[string][]byte{}
	for _, d := range stored { // Any writer of the database may have put something else there.
		migration, named := d.Lookup("_id").StringValueOK()
		if _, sealed, ok := d.Lookup("sealed").BinaryOK(); ok && named {
			found[migration] = sealed
		}
	}
	return found, err
}
