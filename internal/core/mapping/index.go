package mapping

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

const (
	// maxIndexes leaves room, within MongoDB's 64, for _id and a shard key.
	maxIndexes     = 62
	maxIndexFields = 32
	// absentField is in no document. It gives an index a field where the rule has none, or only _id.
	absentField = ReservedPrefix + "_none"
)

var errIndexLimits = errors.New("it is past MongoDB's limits on indexes")

// reservedIndexName matches what MongoDB calls its own indexes on _id, its name for all indexes, and the names that unique ones get.
var reservedIndexName = regexp.MustCompile(`^(_id_|_id_hashed|\*)$|\.unique\d+$`)

// Index is an index of a collection.
type Index struct {
	// Name is that of the source's index, with a number if that takes several, and an ending if it is reserved.
	Name   string
	Unique bool
	// Options has the rest of what createIndexes takes, starting with the key.
	Options bson.D
}

// IndexPlan is the indexes that stand for a table's.
type IndexPlan struct {
	Indexes []Index
	// Lost has the unique indexes that would not mean the same, and Unbuilt names the others that are left out.
	Lost    []record.Rule
	Unbuilt []string
}

// PlanIndexes gives the room that a collection has to the unique indexes first.
// Those start with the columns of the shard key, as MongoDB requires. One that lacks any, or has claims, becomes a plain index.
func (c *Codec) PlanIndexes(shardKey ...int) (plan IndexPlan) {
	indexes := slices.Clone(c.table.Indexes)
	if len(c.table.Key) > 1 || slices.ContainsFunc(c.columns, func(col column) bool { return col.copy != nil }) {
		// MongoDB's own index finds only whole keys, and only in _id.
		indexes = append(indexes, record.Index{Name: c.table.NameOfKey(), Columns: c.table.Key})
	}
	for i, index := range indexes {
		if indexes[i].Unique = index.Unique && index.Claim == "" && index.HoldsUnder(shardKey); !indexes[i].Unique {
			continue
		}
		options, err := c.uniqueOptions(index, shardKey)
		if options != nil && !plan.add(Index{index.Name, true, options}) {
			err = errIndexLimits
		}
		if err != nil {
			plan.Lost = append(plan.Lost, record.Rule{Name: index.Name, Reason: err.Error(), Collides: true})
		}
	}
	elements, unfit := c.elementIndexes()
	plan.Unbuilt = unfit
	for _, index := range elements {
		if !plan.add(index) {
			plan.Unbuilt = append(plan.Unbuilt, index.Name)
		}
	}
	for i, index := range indexes {
		keys, copied := c.queriedKeys(index)
		var options bson.D
		if index.Unique {
			options, _ = c.uniqueOptions(index, shardKey)
		}
		if i < len(c.table.Indexes) && c.table.Indexes[i].Unique { // What stands in for a rule, or beside it, has every document.
			index.Where = nil
		}
		keys = c.queueKeys(keys, index.Where)
		// Queries do not use an index that leaves documents out, has a collation, or has other fields or another order, so it needs a plain twin.
		if len(keys) == 0 || onlyID(keys) || len(options) == 1 && !copied && slices.Equal(index.Columns[:len(shardKey)], shardKey) {
			continue
		}
		fits := len(c.composites(index)) < 2 && len(keys) <= maxIndexFields
		if (!fits || !plan.add(Index{index.Name, false, c.searchOptions(keys, index.Where)})) && !index.Unique {
			plan.Unbuilt = append(plan.Unbuilt, index.Name)
		}
	}
	return plan
}

// add reports whether there is room for the index, or it is there already.
func (p *IndexPlan) add(index Index) bool {
	if !index.Unique && reservedIndexName.MatchString(index.Name) {
		index.Name += ".index"
	}
	name, namesakes := index.Name, 1
	for _, other := range p.Indexes {
		if other.Unique == index.Unique && fmt.Sprint(other.Options) == fmt.Sprint(index.Options) {
			return true
		}
		if other.Unique == index.Unique && other.Name == index.Name {
			namesakes++
			index.Name = fmt.Sprint(name, ".", namesakes)
		}
	}
	if len(p.Indexes) == maxIndexes {
		return false
	}
	p.Indexes = append(p.Indexes, index)
	return true
}

func onlyID(keys bson.D) bool { return len(keys) == 1 && keys[0].Key == idField }

// indexKeys returns an index's fields. Exact ones also tell microseconds apart.
func (c *Codec) indexKeys(index record.Index, exact bool) (keys bson.D) {
	for place, i := range index.Columns {
		if slices.Contains(index.Columns[:place], i) {
			continue
		}
		col := &c.columns[i]
		keys = append(keys, keyOf(index, place, col.field.path))
		if exact && col.micros != nil {
			keys = append(keys, bson.E{Key: col.micros.path, Value: 1})
		}
	}
	return keys
}

// composites returns the index's columns that can hold an array.
func (c *Codec) composites(index record.Index) []int {
	return slices.DeleteFunc(slices.Clone(index.Columns), func(i int) bool { return !c.columns[i].holdsArrays() })
}

func (col *column) holdsArrays() bool { return col.form == formArray || col.form == formJSONB }

// uniqueOptions returns nil for a rule that _id keeps. With an error, it may return an index that keeps part of the rule.
func (c *Codec) uniqueOptions(index record.Index, shardKey []int) (options bson.D, partly error) {
	keys := c.indexKeys(record.Index{Columns: shardKey}, false)
	for _, key := range c.indexKeys(index, true) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	switch composites := c.composites(index); {
	case len(composites) > 0:
		return nil, fmt.Errorf("column %q can hold an array, and MongoDB indexes each element", c.columns[composites[0]].Name)
	case len(keys) > maxIndexFields:
		return nil, errIndexLimits
	case onlyID(keys) && index.Collation == nil:
		return nil, nil
	case len(keys) == 0 || onlyID(keys):
		keys = append(keys, bson.E{Key: absentField, Value: 1})
	}
	for _, i := range index.Columns {
		col := &c.columns[i]
		if col.As == AsString && index.Collation != nil {
			return nil, fmt.Errorf("column %q is mapped as a string, which the index's collation would apply to", col.Name)
		} else if col.As == AsString && col.Type == record.Decimal && col.Scale == nil && !col.inKey {
			partly = fmt.Errorf("column %q is mapped as a string, in which 1.5 and 1.50 differ", col.Name)
		}
	}
	filter, err := c.covered(index)
	if err != nil || filter == nil {
		return nil, err
	}
	options = bson.D{{Key: "key", Value: keys}}
	if len(filter) > 0 {
		options = append(options, bson.E{Key: "partialFilterExpression", Value: filter})
	}
	if index.Collation != nil {
		options = append(options, bson.E{Key: "collation", Value: collationOf(index.Collation)})
	}
	return options, partly
}

// collationOf names English, which MongoDB has in place of ICU's root.
func collationOf(c *record.Collation) bson.D {
	alternate := "non-ignorable"
	if c.IgnorePunctuation {
		alternate = "shifted"
	}
	return bson.D{
		{Key: "locale", Value: "en"}, {Key: "strength", Value: c.Strength}, {Key: "caseLevel", Value: c.CaseLevel},
		{Key: "alternate", Value: alternate}, {Key: "numericOrdering", Value: c.Numeric},
	}
}
