// Package call has what every part of the MongoDB connector needs to send a
// command and read its answer.
package call

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

const (
	// parallelCalls bounds the commands that one method has in flight.
	parallelCalls = 16

	// CodeNamespaceExists answers the making of a collection that is there.
	CodeNamespaceExists = 48
	// CodeOtherCollection says that a command's collectionUUID is not that of its collection.
	CodeOtherCollection = 361
	// CodeDuplicateKey is the one error whose message from the server quotes a row.
	CodeDuplicateKey = 11000
	// CodeStaleConfig says that a shard or a router has yet to learn how a collection is sharded.
	CodeStaleConfig = 13388
	// DuplicateKey stands in for that message.
	DuplicateKey = "another document has the same value in a unique index"
)

// Durable asks for the journal too, since a replica set may be set to acknowledge a majority from memory.
var Durable = &writeconcern.WriteConcern{W: "majority", Journal: new(true)}

// Doc makes an ordered document of alternating names and values.
func Doc(pairs ...any) bson.D {
	d := make(bson.D, 0, len(pairs)/2)
	for i := 0; i < len(pairs); i += 2 {
		d = append(d, bson.E{Key: pairs[i].(string), Value: pairs[i+1]})
	}
	return d
}

// Durably runs a command, outside a transaction, that a majority must store.
// Only an index build may take longer than Limit, and it goes on when ctx ends.
func Durably(ctx context.Context, db *mongo.Database, command bson.D) (reply bson.Raw, err error) {
	run := func(ctx context.Context) error {
		reply, err = db.RunCommand(ctx, append(command, Doc("writeConcern", Doc("w", Durable.W, "j", *Durable.Journal))...)).Raw()
		return err
	}
	if command[0].Key == "createIndexes" {
		// The driver would pass on a deadline, at which the server throws the build away.
		building, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		defer context.AfterFunc(ctx, stop)()
		if err = ctx.Err(); err == nil && run(building) != nil {
			err = cmp.Or(ctx.Err(), err)
		}
	} else {
		err = Limited(ctx, run)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command[0].Key, Lasting(WithoutValues(err)))
	}
	return reply, nil
}

// UUID returns a collection's, or nil if there is no such collection.
func UUID(ctx context.Context, c *mongo.Collection) (id *bson.Binary, err error) {
	specifications, err := c.Database().ListCollectionSpecifications(ctx, Doc("name", c.Name()))
	if len(specifications) > 0 {
		id = specifications[0].UUID
	}
	return id, err
}

// All decodes every document of a query.
func All[T any](ctx context.Context, cursor *mongo.Cursor, err error) ([]T, error) {
	if err != nil {
		return nil, blameStaleConfig(err)
	}
	var found []T
	err = cursor.All(ctx, &found)
	return found, blameStaleConfig(err)
}

// InParallel calls do for each item, and returns the first error.
func InParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return fanout.Each(ctx, items, parallelCalls, do)
}

// HasCode reports whether the server failed with one of the codes.
func HasCode(err error, codes ...int) bool {
	failure, ok := errors.AsType[mongo.ServerError](err)
	return ok && slices.ContainsFunc(codes, failure.HasErrorCode)
}

// Ignoring returns nil for an error with one of the codes.
func Ignoring(err error, codes ...int) error {
	if HasCode(err, codes...) {
		return nil
	}
	return err
}

// IgnoringError returns nil for an error that is target.
func IgnoringError(err, target error) error {
	if errors.Is(err, target) {
		return nil
	}
	return err
}

// Under matches the strings that start with a prefix that ends in a slash.
func Under(prefix string) bson.D { return Doc("$gte", prefix, "$lt", prefix[:len(prefix)-1]+"0") }

// WithoutValues replaces an error whose message would quote a row.
func WithoutValues(err error) error {
	if HasCode(err, CodeDuplicateKey) {
		return mongo.CommandError{Code: CodeDuplicateKey, Name: "DuplicateKey", Message: DuplicateKey}
	}
	return err
}
