package mapping

import (
	"fmt"
	"math"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Unfit lists the values that fit no row and that Schema cannot describe. They have no Rule.
func (c *Codec) Unfit() (unfit []Spelling) {
	for i := range c.columns {
		col := &c.columns[i]
		if s := col.unfit(); s.Found != nil && !col.Excluded {
			unfit = append(unfit, Spelling{Unfit: true, Found: s.Found, Advice: fmt.Sprintf("write field %q %s", col.field.path, s.Advice)})
		}
		if col.Withheld {
			unfit = append(unfit, c.withheld(col))
		}
	}
	return unfit
}

func (col *column) unfit() Spelling {
	switch tick := col.Tick(); {
	case col.form == formDate || col.form == formUUID:
		return col.misspelled(use{})
	case col.Type == record.Float32:
		return Spelling{Found: col.outgrowsFloat32(), Advice: "as a number that a 32-bit float holds exactly"}
	case tick > 1 && col.form != formString:
		found := []any{offTheTick(col.field.path, tick), offTheTick(col.field.path+"."+microsName, tick)}
		if col.micros != nil {
			found = append(found, offTheTick(col.micros.path, tick))
		}
		if tick > 1000 {
			found = append(found, dateOffTheTick(col.field.path, tick/1000))
		}
		return Spelling{Found: op("$or", found...), Advice: fmt.Sprintf("as a whole multiple of %d microseconds", tick)}
	}
	return Spelling{}
}

// offTheTick finds a number of microseconds that is no multiple of tick, and no infinity.
func offTheTick(path string, tick int64) bson.D {
	finite := bson.D{{Key: path, Value: bson.D{{Key: "$gt", Value: int64(math.MinInt64)}, {Key: "$lt", Value: int64(math.MaxInt64)}}}}
	return append(finite, op("$nor", where(path, "$mod", bson.A{tick, 0}))...)
}

// dateOffTheTick finds a date that is no multiple of so many milliseconds, and no infinity.
// It names those as numbers: MongoDB's error quotes the rule, and some drivers cannot read such dates.
func dateOffTheTick(path string, millis int64) bson.D {
	n := op("$subtract", "$"+path, bson.DateTime(0))
	infinite := op("$in", n, bson.A{int64(math.MinInt64), int64(math.MaxInt64)})
	return ifType("$"+path, "date", op("$and", op("$ne", op("$mod", n, millis), 0), op("$not", infinite)), false)
}

// outgrowsFloat32 finds a finite binary number that is too large, too small, or has over 24 significant bits.
// Veltkamp's splitting gives those 24 bits by the arithmetic of doubles alone.
func (col *column) outgrowsFloat32() bson.D {
	path, x := col.field.path, "$"+col.field.path
	scaled := op("$multiply", x, float64(1<<29+1))
	leading := op("$subtract", scaled, op("$subtract", scaled, op("$multiply", x, 1.0)))
	inexact := op("$or", op("$gt", op("$abs", op("$multiply", x, 1.0)), math.MaxFloat32), op("$ne", leading, x),
		op("$ne", op("$mod", x, math.SmallestNonzeroFloat32), 0))
	finite := bson.D{{Key: path, Value: bson.D{{Key: "$gt", Value: math.Inf(-1)}, {Key: "$lt", Value: math.Inf(1)}}}}
	binary := op("$in", op("$type", x), bson.A{"double", "int", "long"})
	return op("$and", finite, bson.D{{Key: "$expr", Value: op("$cond", binary, inexact, false)}})
}
