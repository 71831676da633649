package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/client/mongotx"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/side"
)

// passingCodes are the fence's refusals, what it ends, timeouts and a failover.
var passingCodes = []int{13, 371, 11601, 251, 237, 43, 175, 50, 262, 6, 7, 89, 91, 133, 189, 9001, 10107, 11600, 11602, 13435, 13436}

const noSuchTransaction = 251

var durable = options.Transaction().SetReadConcern(readconcern.Snapshot()).SetReadPreference(readpref.Primary()).
	SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)})

func (db *DB) onTarget(ctx context.Context, tables map[string]models.Table, body func(context.Context, *Tx) error) (verdict, error) {
	database, committing := db.config.MongoDB, false
	try := mongotx.Try{Limit: stepTime}
	for _, t := range tables {
		try.Uses = append(try.Uses, database.Collection(t.Collection))
		for _, claim := range t.Claims {
			try.Locks = append(try.Locks, database.Collection(claim.Collection))
		}
	}
	var taken error
	err := try.Run(ctx, func(ctx context.Context) error {
		if err := body(ctx, &Tx{MongoDB: database, writer: target{database, db.gateways, &taken}}); err != nil || taken != nil {
			if failure, ok := errors.AsType[mongo.ServerError](err); ok && taken != nil && failure.HasErrorCode(noSuchTransaction) {
				return taken // The duplicate has ended the transaction.
			}
			return cmp.Or(err, taken)
		}
		// After a rollback without the target, only the route keeps this from a healthy shard.
		w, err := db.gateways.side(ctx, tables, false)
		if err == nil && w.side != "target" {
			err = fmt.Errorf("%w: the route has changed", errUnavailable)
		}
		committing = err == nil
		return err
	}, durable)
	failure, answered := errors.AsType[mongo.ServerError](err)
	switch {
	case err == nil:
		return stop, nil
	case answered && failure.HasErrorLabel("TransientTransactionError"):
		return again, err
	case committing:
		return unknown, err
	case mongo.IsNetworkError(err) || mongo.IsTimeout(err) || answered && slices.ContainsFunc(passingCodes, failure.HasErrorCode):
		return again, err
	}
	return judgeOwn(err), err
}

// target writes rows on MongoDB.
type target struct {
	*mongo.Database
	gateways router
	// taken keeps an ErrValueTaken. The transaction may not commit after one, even if the work goes on: a claim has been taken from its holder by then.
	taken *error
}

// written returns a write's error, with a duplicate as ErrValueTaken.
func (m target) written(err error) error {
	if mongo.IsDuplicateKeyError(err) {
		*m.taken = fmt.Errorf("%w: %w", ErrValueTaken, err)
		return *m.taken
	}
	return err
}

func writable(t models.Table) error {
	if t.Unwritable != "" {
		return fmt.Errorf("%s: %s", t.SQL, t.Unwritable)
	}
	return nil
}

// found returns a reply's document, or nil if it has none.
func found(reply *mongo.SingleResult) (bson.Raw, error) {
	document, err := reply.Raw()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return document, nil
}

func byID(id any) bson.M { return bson.M{"_id": bson.M{"$eq": id}} }

// fill returns the fields of a column's default.
func (m target) fill(ctx context.Context, name string, c models.Column, filled Row) (fields bson.D, err error) {
	var given any
	switch {
	case c.Constant != "":
		err = bson.UnmarshalExtJSON([]byte(c.Constant), true, &fields)
		return fields, err
	case c.Default == side.DefaultNow:
		var zone *time.Location
		if zone, err = time.LoadLocation(c.Zone); err == nil {
			given = time.Now().In(zone).Truncate(time.Millisecond)
		}
	case c.Default == side.DefaultNumber:
		given, err = m.gateways.number(ctx, name, c.Sequence)
		filled[c.Name] = given
	case c.Default == side.DefaultUUID:
		given, err = uuid.NewRandom()
		filled[c.Name] = given
	case c.Default != "":
		err = errors.New("only PostgreSQL can compute it, so give its value")
	case c.NotNull:
		err = errors.New("it has no default, so give its value")
	default:
		return bson.D{{Key: c.Field}}, nil
	}
	if err != nil {
		return nil, err
	}
	made, err := settleCell(c, given, true)
	return made.fields, err
}

func (m target) insert(ctx context.Context, name string, t models.Table, row cells) (_ Row, err error) {
	if err := writable(t); err != nil {
		return nil, err
	}
	var fields bson.D
	filled := Row{}
	for _, c := range t.Columns {
		own, ok := row.find(c.Name)
		if !ok {
			if own.fields, err = m.fill(ctx, name, c, filled); err != nil {
				return nil, fmt.Errorf("%s.%s: %w", t.SQL, c.Name, err)
			}
		}
		for _, f := range own.fields {
			if f.Value != nil || f.Key == c.Field && !c.OmitsNull {
				fields = append(fields, f)
			}
		}
	}
	document := nest(fields)
	if len(t.Claims) == 0 {
		_, err = m.Collection(t.Collection).InsertOne(ctx, document)
		return filled, m.written(err)
	}
	// Only a pipeline passes the validator. No document matches, so one that has the key makes it a duplicate.
	id, _ := lookup(document, "_id")
	return filled, m.claim(ctx, t, t.Claims, bson.M{"_id": id, "_tidemark_none": bson.M{"$exists": true}}, fields, nil)
}

func (m target) insertOnce(ctx context.Context, name string, t models.Table, row cells) (Row, error) {
	if err := writable(t); err != nil {
		return nil, err
	}
	if old, err := found(m.Collection(t.Collection).FindOne(ctx, byID(row.id()))); err != nil || old != nil {
		return nil, err
	}
	return m.insert(ctx, name, t, row)
}

func (m target) update(ctx context.Context, t models.Table, key, values cells) (bool, error) {
	if err := writable(t); err != nil {
		return false, err
	}
	id, fields := key.id(), values.fields()
	claims := slices.DeleteFunc(slices.Clone(t.Claims), func(c mapping.Taking) bool {
		return !slices.ContainsFunc(fields, func(f bson.E) bool { return slices.Contains(slices.Concat(c.Fields, c.Present, c.Absent), f.Key) })
	})
	if len(claims) == 0 {
		result, err := m.Collection(t.Collection).UpdateOne(ctx, byID(id), bson.M{"$set": fields})
		return err == nil && result.MatchedCount > 0, m.written(err)
	}
	old, err := found(m.Collection(t.Collection).FindOne(ctx, byID(id)))
	if err != nil || old == nil {
		return false, err
	}
	return true, m.claim(ctx, t, claims, bson.M{"_id": id}, fields, old)
}

// claim takes some claims, and sets their receipts and the fields. With no old document, it inserts one.
func (m target) claim(ctx context.Context, t models.Table, claims []mapping.Taking, filter bson.M, fields bson.D, old bson.Raw) error {
	at := func(path string) any {
		value, set := lookup(fields, path)
		if stored, err := old.LookupErr(strings.Split(path, ".")...); !set && err == nil && stored.Type != bson.TypeNull {
			return stored
		}
		return value
	}
	var literals bson.D
	for _, f := range fields {
		if outer, _, _ := strings.Cut(f.Key, "."); outer != "_id" {
			literals = append(literals, bson.E{Key: f.Key, Value: bson.M{"$literal": f.Value}})
		}
	}
	for _, c := range claims {
		receipt, err := m.take(ctx, t, c, filter["_id"], at)
		if err != nil {
			return err
		}
		literals = append(literals, bson.E{Key: c.Receipt, Value: bson.M{"$literal": receipt}})
	}
	blank := bson.M{"$setField": bson.M{"input": "$$ROOT", "field": mapping.BlankField, "value": bson.Timestamp{}}}
	_, err := m.Collection(t.Collection).UpdateOne(ctx, filter, bson.A{bson.M{"$set": literals}, bson.M{"$replaceWith": blank}}, options.UpdateOne().SetUpsert(old == nil))
	return m.written(err)
}

// take returns the receipt of a document's claim. That is nil if the rule does not cover it.
func (m target) take(ctx context.Context, t models.Table, c mapping.Taking, id any, at func(string) any) (any, error) {
	if slices.ContainsFunc(c.Present, func(path string) bool { return at(path) == nil }) || slices.ContainsFunc(c.Absent, func(path string) bool { return at(path) != nil }) {
		return nil, nil
	}
	parts := bson.D{}
	for i, path := range c.Fields {
		parts = append(parts, bson.E{Key: strconv.Itoa(i), Value: at(path)})
	}
	var value any = parts
	if len(parts) == 1 {
		value = parts[0].Value
	}
	claims := m.Collection(c.Collection)
	if voucher, err := found(claims.FindOne(ctx, bson.M{"_id": bson.M{"_tidemark_complete": rand.N(256)}})); voucher == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: the claims of %s are being filled in", errUnavailable, c.Rule))
	}
	take := bson.M{"$set": bson.M{"owner": id}, "$inc": bson.M{"takes": 1}}
	rival, err := found(claims.FindOneAndUpdate(ctx, byID(value), take, options.FindOneAndUpdate().SetUpsert(true)))
	if rival != nil { // A claim counts only while its owner holds the value.
		owner := rival.Lookup("owner")
		rival, err = found(m.Collection(t.Collection).FindOne(ctx, bson.M{"_id": bson.M{"$eq": owner, "$ne": id}, c.Receipt: bson.A{owner, value}}))
	}
	if rival != nil {
		err = fmt.Errorf("%w under %s", ErrValueTaken, c.Rule)
		*m.taken = err
	}
	return bson.A{id, value}, err
}
