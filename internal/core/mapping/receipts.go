package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// The documents of a table with claims have two fields that are no column's.
// The validator requires both, so that a writer who knows nothing of claims is refused.
const (
	// ReceiptsField has [_id, value] under the name of each rule under which the document holds a value.
	ReceiptsField = ReservedPrefix + "_claimed"
	// BlankField keeps a document that was read from being written back whole, with its old receipts. It holds the empty timestamp,
	// in whose place MongoDB puts the time in an insert or a replacement. Its name has a dot, so a $set takes it for a path into blankParent.
	BlankField  = blankParent + ".ts"
	blankParent = ReservedPrefix + "_blank"
	// ClaimsPrefix starts the name of each collection of claims.
	ClaimsPrefix = ReservedPrefix + "_claims."

	// caseSeparator comes before the number of a rule's second index, and of each later one.
	caseSeparator = "__case"
)

var unsafeInClaim = regexp.MustCompile(`[$.\x00]|` + caseSeparator + `|%[0-9A-F]{2}`)

// Claim is a uniqueness rule that claims keep. Each value in use has a document {_id: value, owner: the row's _id} in a collection of the rule's own.
type Claim struct {
	record.Index
	Collection string
	// Covered is a filter for the documents that hold a value, and Value is an expression for that value.
	// It is the rule's field if that is the only one, and otherwise a document of them under the names 0, 1 and so on.
	Covered bson.D
	Value   any

	parts []*field
}

// Claims returns the table's rules that claims keep.
func (c *Codec) Claims() []*Claim { return c.claims }

func (c *Codec) planClaims() {
	c.root.retired = append(slices.Clip(c.root.retired), ReceiptsField, BlankField)
	for _, index := range c.table.Indexes {
		if index.Claim == "" || slices.ContainsFunc(c.claims, func(other *Claim) bool { return other.Claim == index.Claim }) {
			continue
		}
		covered, _ := c.covered(index) // Apply gives claims to no rule for which this fails.
		if covered == nil || !slices.ContainsFunc(c.table.Key, func(column int) bool { return !slices.Contains(index.Columns, column) }) {
			continue // no two rows can break it
		}
		name := ClaimsPrefix + c.table.Collection + "." + index.Claim
		claim := &Claim{Index: index, Collection: shortened(name, name), Covered: covered, parts: c.partsOf(index)}
		several := bson.D{}
		for i, f := range claim.parts {
			several = append(several, bson.E{Key: strconv.Itoa(i), Value: op("$ifNull", "$"+f.path, nil)})
		}
		switch claim.Value = several; len(several) {
		case 0:
			claim.Value = bson.D{{Key: "$literal", Value: several}}
		case 1:
			claim.Value = several[0].Value
		}
		c.claims = append(c.claims, claim)
	}
}

func (claim *Claim) receiptPath() string { return ReceiptsField + "." + claim.Claim }

// isReceipt reports whether a path is that of a field which claims add to a document, or within one.
func isReceipt(path string) bool {
	outer, _, _ := strings.Cut(path, ".")
	return outer == ReceiptsField || outer == blankParent
}

// passesOver reports whether a change to a field that is no column's leaves the row as it is.
func (c *Codec) passesOver(path []byte) bool {
	return c.table.Claimed && isReceipt(string(path)) || c.ignores(path)
}

// AppendClaimed appends, as an element of some name, the value that a row holds under a rule which covers it.
func (c *Codec) AppendClaimed(dst []byte, name string, claim *Claim, values []record.Value) ([]byte, error) {
	if len(claim.parts) == 1 {
		return c.appendPart(dst, name, claim.parts[0], values)
	}
	dst, start := begin(appendHeader(dst, bson.TypeEmbeddedDocument, name))
	for i, f := range claim.parts {
		var err error
		if dst, err = c.appendPart(dst, strconv.Itoa(i), f, values); err != nil {
			return nil, err
		}
	}
	return endDocument(dst, start), nil
}

func (c *Codec) appendReceipt(dst []byte, name string, claim *Claim, values []record.Value) (_ []byte, err error) {
	dst, start := begin(appendHeader(dst, bson.TypeArray, name))
	id := *c.id
	id.name = "0"
	if dst, err = c.appendElement(dst, &id, values); err != nil {
		return nil, err
	}
	if dst, err = c.AppendClaimed(dst, "1", claim, values); err != nil {
		return nil, err
	}
	return endDocument(dst, start), nil
}

func appendBlank(dst []byte) []byte {
	return appendInt64(appendHeader(dst, bson.TypeTimestamp, BlankField), 0)
}

// addReceipts adds a whole row's receipts to its document, which starts at dst[start] and ends dst.
func (c *Codec) addReceipts(dst []byte, start int, row record.Row) (_ []byte, err error) {
	var space [stackColumns]record.Value
	values, end := row.Values(space[:0], len(c.columns)), len(dst)-1
	dst, inner := begin(appendHeader(dst[:end], bson.TypeEmbeddedDocument, ReceiptsField))
	empty := len(dst)
	for _, claim := range c.claims {
		if c.table.Covers(claim.Index, values) {
			if dst, err = c.appendReceipt(dst, claim.Claim, claim, values); err != nil {
				return nil, err
			}
		}
	}
	if len(dst) == empty {
		return endDocument(appendBlank(dst[:end]), start), nil
	}
	return endDocument(appendBlank(endDocument(dst, inner)), start), nil
}

// setReceipts appends, to the operand of a $set, the receipts of the rules whose columns a partial row knows.
func (c *Codec) setReceipts(dst []byte, row record.Row) (_ []byte, err error) {
	if c.claims == nil {
		return dst, nil
	}
	values := row.Values(nil, len(c.columns))
	for _, claim := range c.claims {
		switch known, unknown := c.knowledge(claim, values); {
		case !known || unknown:
		case c.table.Covers(claim.Index, values):
			if dst, err = c.appendReceipt(dst, claim.receiptPath(), claim, values); err != nil {
				return nil, err
			}
		default:
			dst = appendHeader(dst, bson.TypeNull, claim.receiptPath())
		}
	}
	return dst, nil
}

// knowledge reports whether a row may change its receipt, and whether it lacks some of what that is made from.
func (c *Codec) knowledge(claim *Claim, values []record.Value) (known, unknown bool) {
	for i, v := range values {
		if inKey := c.columns[i].inKey; inKey || claim.Uses(i) {
			known, unknown = known || !inKey && v.State != record.Unchanged, unknown || v.State == record.Unchanged
		}
	}
	return known, unknown
}

// MayClaim reports whether a row, whole or partial, sets a column of a rule with claims. With incomplete it
// also lacks one of the same rule, and must be laid over the stored row before AppendSet takes it.
func (c *Codec) MayClaim(row record.Row) (may, incomplete bool) {
	if len(c.claims) == 0 || !row.Partial() {
		return len(c.claims) > 0, false
	}
	values := row.Values(nil, len(c.columns))
	for _, claim := range c.claims {
		known, unknown := c.knowledge(claim, values)
		may, incomplete = may || known, incomplete || known && unknown
	}
	return may, incomplete
}

// Unreceipted returns the ways in which a document's receipt can be wrong.
func (claim *Claim) Unreceipted() []Spelling {
	const duty = "write through Tidemark's gateway, or as \"Taking claims\" in docs/claims.md shows, since this collection has claims: "
	path := claim.receiptPath()
	differs := func(from any) bson.D {
		return bson.D{{Key: "$expr", Value: op("$ne", op("$ifNull", "$"+path, nil), from)}}
	}
	ways := []Spelling{{
		Rule: claim.Name, Receipt: true, Found: op("$and", claim.Covered, differs(bson.A{"$" + idField, claim.Value})),
		Advice: duty + fmt.Sprintf("claim the value in collection %q, and set %q to [_id, value] in the same transaction", claim.Collection, path),
	}, {
		Rule: claim.Name, Receipt: true, Found: op("$or", where(blankParent, "$exists", true), bson.D{{Key: "$expr", Value: op("$ne", bson.D{{Key: "$getField", Value: BlankField}}, bson.Timestamp{})}}),
		Advice: duty + fmt.Sprintf("set %q to Timestamp(0, 0) by $setField in an update's pipeline, since a document that is written back whole may have old receipts", BlankField),
	}}
	if len(claim.Covered) > 0 {
		ways = append(ways, Spelling{
			Rule: claim.Name, Receipt: true, Found: op("$and", op("$nor", claim.Covered), differs(nil)),
			Advice: duty + fmt.Sprintf("unset %q when the document gives up its value", path),
		})
	}
	return ways
}

// Receipting returns the pipeline of an update that gives a document the right receipt.
func (claim *Claim) Receipting(covered bool) bson.A {
	var receipt any
	if covered {
		receipt = bson.A{"$" + idField, claim.Value}
	}
	blank := bson.M{"$setField": bson.M{"input": "$$ROOT", "field": BlankField, "value": bson.Timestamp{}}}
	return bson.A{bson.M{"$set": bson.M{claim.receiptPath(): receipt}}, bson.M{"$unset": blankParent}, bson.M{"$replaceWith": blank}}
}
