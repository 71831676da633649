package mapping

import (
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file is about the indexes that are there for the application's queries.

// keyOf returns the key for an index's column in some place, whose field has this path.
func keyOf(index record.Index, place int, path string) bson.E {
	form, direction := index.Form(place), 1
	if form.Within != "" {
		path += "." + form.Within
	}
	if form.Descending {
		direction = -1
	}
	return bson.E{Key: path, Value: direction}
}

// searchOptions returns those of an index that is no rule. MongoDB uses a partial index only for a query that visibly implies its filter.
// So the filter has just the tests that a query would spell alike. "Is not null", for one, becomes a list of types, which no query has.
func (c *Codec) searchOptions(keys bson.D, where record.Condition) bson.D {
	var terms []bson.E
	for i := 0; len(where) == 1 && i < len(where[0]); i++ {
		test := where[0][i]
		col := &c.columns[test.Column]
		if passing, err := col.passing(test); err == nil && test.Operator != record.NotIn && col.copy == nil && len(passing) == 1 && len(passing[0]) == 1 {
			terms = append(terms, passing[0][0])
		}
	}
	if terms == nil {
		return bson.D{{Key: "key", Value: keys}}
	}
	return bson.D{{Key: "key", Value: keys}, {Key: "partialFilterExpression", Value: conjunction(terms)}}
}

// queueKeys puts the fields that a condition tests before a lone _id, on which MongoDB can have no partial index. It leaves other keys as they are.
func (c *Codec) queueKeys(keys bson.D, where record.Condition) bson.D {
	if !onlyID(keys) {
		return keys
	}
	var columns []int
	for _, test := range slices.Concat(where...) {
		if !slices.Contains(c.table.Key, test.Column) && !c.columns[test.Column].holdsArrays() && len(columns) < maxIndexFields-1 {
			columns = append(columns, test.Column)
		}
	}
	return append(c.indexKeys(record.Index{Columns: columns}, false), keys...)
}

// without returns what a plain index can keep of one that uses a column. It has no columns if that is nothing.
func without(index record.Index, column int) record.Index {
	if at := slices.Index(index.Columns, column); at >= 0 {
		index.Columns = index.Columns[:at:at]
	}
	return record.Index{Name: index.Name, Columns: index.Columns}
}

// Serves reports whether the collection gets an index for one of the source's, on the table or on one that it embeds.
// That is one of this name, or a declared one on any of the columns that it reads.
func (p IndexPlan) Serves(t *record.Table, name string, reads []string) bool {
	return slices.ContainsFunc(t.Indexes, func(index record.Index) bool {
		return !slices.Contains(p.Unbuilt, index.Name) && (index.Name == name ||
			index.Declared && slices.ContainsFunc(index.Columns, func(column int) bool { return slices.Contains(reads, t.Columns[column].Name) }))
	})
}
