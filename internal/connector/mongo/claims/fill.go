package claims

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
)

// Fill has the shards insert the claims of some rows, as those are at a cluster time or later, outside any transaction.
// It stops short, and is not complete, if one of their values has a claim already.
func (r *Rule) Fill(ctx context.Context, some bson.D, since bson.Timestamp) (complete bool, err error) {
	merge := doc("$merge", doc("into", r.Collection, "whenMatched", "fail", "whenNotMatched", "insert"))
	_, err = call.Durably(ctx, r.rows.Database(), doc(
		"aggregate", r.rows.Name(), "pipeline", append(r.due(some), merge), "hint", documents.IDOnly, "cursor", doc(),
		"readConcern", doc("level", "majority", "afterClusterTime", since)))
	return err == nil, call.Ignoring(err, call.CodeDuplicateKey)
}

// Unclaimed returns what some rows hold and do not own the claim of. The claims are spread over about so many shards.
func (r *Rule) Unclaimed(ctx context.Context, some bson.D, shards int) (missing, others []Holding, err error) {
	holdings, err := r.holdings(ctx, some)
	if err != nil {
		return nil, nil, err
	}
	claims, err := r.stored(ctx, holdings, shards)
	if err != nil {
		return nil, nil, err
	}
	for _, h := range holdings {
		if claim, exists := claims[nameOf(h.Value)]; !exists {
			missing = append(missing, h)
		} else if nameOf(claim.Owner) != nameOf(h.Owner) {
			others = append(others, h)
		}
	}
	return missing, others, nil
}

// Insert inserts claims, outside any transaction, and returns those whose values have one already.
func (r *Rule) Insert(ctx context.Context, missing []Holding) (refused []Holding, err error) {
	if len(missing) == 0 {
		return nil, nil
	}
	err = call.Limited(ctx, func(ctx context.Context) error {
		_, err := r.claims.InsertMany(ctx, missing, options.InsertMany().SetOrdered(false))
		return err
	})
	failure, partly := errors.AsType[mongo.BulkWriteException](err)
	if !partly || failure.WriteConcernError != nil {
		return nil, call.WithoutValues(err)
	}
	for _, write := range failure.WriteErrors {
		if write.Code != call.CodeDuplicateKey {
			return nil, write.WriteError
		}
		refused = append(refused, missing[write.Index])
	}
	return refused, nil
}

// TakeOver gives some rows the claims of the values that they now hold, in a transaction with one snapshot of every shard.
// It returns the owners of the stale claims that it has taken, and the rows whose value is another row's too.
func (r *Rule) TakeOver(ctx context.Context, ids []bson.RawValue) (ousted, duplicates []bson.RawValue, err error) {
	holdings, err := r.holdings(ctx, Among(ids))
	if err != nil {
		return nil, nil, err
	}
	claims, err := r.stored(ctx, holdings, 1)
	if err != nil {
		return nil, nil, err
	}
	standings, err := r.standings(ctx, claims)
	if err != nil {
		return nil, nil, err
	}
	var takes []mongo.WriteModel
	for _, h := range holdings {
		name := nameOf(h.Value)
		was, exists := standings[name]
		if others := exists && nameOf(was.owner) != nameOf(h.Owner); others && was.held {
			duplicates = append(duplicates, h.Owner)
			continue
		} else if others {
			ousted = append(ousted, was.owner)
		}
		standings[name] = standing{owner: h.Owner, held: true}
		takes = append(takes, mongo.NewUpdateOneModel().SetFilter(doc("_id", h.Value)).SetUpdate(taking(h.Owner)).SetUpsert(!exists))
	}
	if len(takes) > 0 {
		_, err = r.claims.BulkWrite(ctx, takes, options.BulkWrite().SetOrdered(false))
	}
	return ousted, duplicates, call.WithoutValues(err)
}

func taking(owner bson.RawValue) bson.D {
	return doc("$set", doc("owner", owner), "$inc", doc("takes", int64(1)))
}

// Unreceipted returns those of some rows whose receipt is wrong. The validator passes any update of such a document.
func (r *Rule) Unreceipted(ctx context.Context, some bson.D) ([]bson.RawValue, error) {
	pipeline := bson.A{doc("$match", onlyRows(some, r.unreceipted())), doc("$project", doc("owner", "$_id"))}
	cursor, err := r.rows.Aggregate(ctx, pipeline, options.Aggregate().SetHint(documents.IDOnly))
	found, err := call.All[Holding](ctx, cursor, err)
	return Owners(found), err
}

func (r *Rule) unreceipted() bson.D {
	var ways bson.A
	for _, way := range r.Claim.Unreceipted() {
		ways = append(ways, way.Found)
	}
	return doc("$or", ways)
}

// Receipt gives some rows the right receipt, in a transaction.
func (r *Rule) Receipt(ctx context.Context, ids []bson.RawValue) error {
	for covered, filter := range map[bool]bson.D{true: r.Covered, false: doc("$nor", bson.A{r.Covered})} {
		_, err := r.rows.UpdateMany(ctx, onlyRows(Among(ids), filter, r.unreceipted()), r.Receipting(covered),
			options.UpdateMany().SetBypassDocumentValidation(r.rows.Bypassed(ctx)))
		if err != nil {
			return err
		}
	}
	return nil
}

// Without returns the ids that are not among the others, each once.
func Without(ids, others []bson.RawValue) []bson.RawValue {
	seen := make(map[string]bool, len(ids)+len(others))
	for _, id := range others {
		seen[nameOf(id)] = true
	}
	return slices.DeleteFunc(ids, func(id bson.RawValue) bool {
		name := nameOf(id)
		again := seen[name]
		seen[name] = true
		return again
	})
}
