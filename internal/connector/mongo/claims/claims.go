// Package claims keeps a uniqueness rule across shards, where no index can.
//
// Each rule has a collection, hashed on _id, with a claim {_id: VALUE, owner: ID, takes: N}
// for each value in use. The one invariant is that a row which holds a value owns its claim.
// The converse need not hold. A claim whose owner has given the value up is stale, and anyone may take it over.
// So a claim may be inserted at any time, however late, and nobody needs to know a row's old values.
//
// Whoever gives a row a value writes its claim in the same transaction, and so conflicts with anyone else who does.
// An update that changes nothing conflicts with nothing, which is why each take counts itself.
//
// The package works in whatever transaction or snapshot its context has, and knows nothing of fences.
// A Rule may be used from many goroutines, and a Book from one.
package claims

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
)

// ListLength is how many ids or values go in one list. The source's index keeps each under 3 KB.
const ListLength = 4000

var doc = call.Doc

// Rule is one rule of a table, and its collection of claims.
type Rule struct {
	*mapping.Claim
	rows, claims *documents.Collection
}

// RulesOf returns a table's rules that claims keep.
func RulesOf(rows *documents.Collection) (rules []*Rule) {
	for _, claim := range rows.Codec.Claims() {
		claims := &documents.Collection{Collection: rows.Database().Collection(claim.Collection), Table: &record.Table{Name: rows.Table.Name}}
		rules = append(rules, &Rule{Claim: claim, rows: rows, claims: claims})
	}
	return rules
}

// Holding is a value and a row: a claim as it is stored, or as it should be.
type Holding struct {
	Value bson.RawValue `bson:"_id"`
	Owner bson.RawValue `bson:"owner"`
}

// Among returns a filter for some _ids.
func Among(ids []bson.RawValue) bson.D { return doc("_id", doc("$in", ids)) }

// Owners returns the _id of each holding's row.
func Owners(holdings []Holding) []bson.RawValue {
	ids := make([]bson.RawValue, len(holdings))
	for i, h := range holdings {
		ids[i] = h.Owner
	}
	return ids
}

// onlyRows narrows some filters to documents that are no marker of a copy.
func onlyRows(filters ...any) bson.D {
	return doc("$and", bson.A(filters), documents.MarkField, doc("$exists", false))
}

// due is a pipeline for the claims that some of the table's documents should have.
func (r *Rule) due(some bson.D) bson.A {
	return bson.A{doc("$match", onlyRows(some, r.Covered)), doc("$replaceWith", doc("_id", r.Value, "owner", "$_id"))}
}

// holdings returns the values that some rows hold. The filter must be on _id.
func (r *Rule) holdings(ctx context.Context, some bson.D) ([]Holding, error) {
	found, err := r.rows.Aggregate(ctx, r.due(some), options.Aggregate().SetHint(documents.IDOnly).SetBatchSize(ListLength+1))
	return call.All[Holding](ctx, found, err)
}

// stored returns the claims on the values of some holdings, by their values' names.
// A router sends the whole of a list to each shard that it names, so the values are first dealt to so many shards.
func (r *Rule) stored(ctx context.Context, holdings []Holding, shards int) (map[string]Holding, error) {
	parts, claims := make([][]bson.RawValue, max(shards, 1)), make(map[string]Holding, len(holdings))
	for _, h := range holdings {
		part := 0
		if shards > 1 {
			part = placement.HashOf(h.Value).Part(shards)
		}
		parts[part] = append(parts[part], h.Value)
	}
	for _, part := range parts {
		for values := range slices.Chunk(part, ListLength) {
			cursor, err := r.claims.Find(ctx, Among(values), options.Find().SetHint(documents.IDOnly).SetBatchSize(ListLength+1))
			found, err := call.All[Holding](ctx, cursor, err)
			if err != nil {
				return nil, err
			}
			for _, claim := range found {
				if claim.Owner.IsZero() {
					claim.Owner.Type = bson.TypeNull
				}
				claims[nameOf(claim.Value)] = claim
			}
		}
	}
	return claims, nil
}

// standing is a stored claim, and whether its owner still holds the value.
type standing struct {
	owner bson.RawValue
	held  bool
	// unvouched says that the claims were not complete, so that any row may hold the value.
	unvouched bool
}

// standings reads the owners of some stored claims.
func (r *Rule) standings(ctx context.Context, claims map[string]Holding) (map[string]standing, error) {
	standings, owners := make(map[string]standing, len(claims)), make([]bson.RawValue, 0, len(claims))
	for name, claim := range claims {
		standings[name], owners = standing{owner: claim.Owner}, append(owners, claim.Owner)
	}
	for ids := range slices.Chunk(owners, ListLength) {
		held, err := r.holdings(ctx, Among(ids))
		if err != nil {
			return nil, err
		}
		for _, h := range held {
			if name := nameOf(h.Value); nameOf(standings[name].owner) == nameOf(h.Owner) {
				standings[name] = standing{owner: h.Owner, held: true}
			}
		}
	}
	return standings, nil
}

// nameOf is equal for two values just when MongoDB takes them for one _id. A driver may write a number in any type.
func nameOf(v bson.RawValue) string {
	var space [64]byte
	return string(appendName(space[:0], v))
}

func appendName(dst []byte, v bson.RawValue) []byte {
	switch v.Type {
	case bson.TypeInt32, bson.TypeInt64:
		return append(strconv.AppendInt(append(dst, '#'), v.AsInt64(), 10), ';')
	case bson.TypeDouble:
		if exact := new(big.Rat).SetFloat64(v.Double()); exact != nil {
			return fmt.Appendf(dst, "#%s;", exact.RatString())
		}
		return fmt.Appendf(dst, "#%s;", record.Float64.AppendText(nil, record.FloatValue(v.Double())))
	case bson.TypeDecimal128:
		text := v.Decimal128().String()
		if exact, finite := new(big.Rat).SetString(text); finite {
			text = exact.RatString()
		}
		return fmt.Appendf(dst, "#%s;", text)
	case bson.TypeEmbeddedDocument:
		fields, _ := v.Document().Elements() // The server or the mapping has made it.
		dst = append(dst, '{')
		for _, field := range fields {
			dst = appendName(append(append(dst, field.Key()...), 0), field.Value())
		}
		return append(dst, 0, '}')
	default:
		return append(append(dst, byte(v.Type)), v.Value...)
	}
}
