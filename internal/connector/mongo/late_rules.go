package mongo

import (
	"bytes"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// hasLateRule reports whether sound documents of a live collection may break its next validator: since the cutover, a unique index
// has brought a way to write a value, or a generated column has got an expression. The strict level would refuse every update of them.
func (c *collection) hasLateRule(entry catalogEntry) bool {
	has := entry.Options.Validator
	if has.Lookup("$or", "0", "$jsonSchema", "properties").IsZero() {
		return false
	}
	// One that lets markers through is moderate for another reason.
	if entry.Options.Level == "moderate" && has.Lookup("$or", "1").IsZero() {
		return true
	}
	return slices.ContainsFunc(c.fittingSpellings(), func(s mapping.Spelling) bool { return !bytes.Contains(has, []byte(s.Advice)) }) ||
		slices.ContainsFunc(c.Table.Checks, func(check record.Check) bool {
			breach, err := bson.Marshal(c.Codec.Breach(check))
			return check.OfGenerated() && err == nil && !bytes.Contains(has, breach)
		})
}
