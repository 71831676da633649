package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// Described returns a Schema in which each field has its column and that column's rule, which MongoDB's error then quotes. It takes the same documents.
func (c *Codec) Described(schema bson.D) bson.D { return c.describe(c.root, schema) }

func (c *Codec) describe(f *field, schema bson.D) bson.D {
	schema = slices.Clone(schema)
	if f.role != holdsFields {
		return append(schema, bson.E{Key: "description", Value: c.columns[f.column].rule()})
	}
	for i, keyword := range schema {
		if keyword.Key != "properties" {
			continue
		}
		properties := slices.Clone(keyword.Value.(bson.D))
		for j, property := range properties {
			if child, known := f.byName[property.Key]; known {
				properties[j].Value = c.describe(f.children[child], property.Value.(bson.D))
			}
		}
		schema[i].Value = properties
	}
	return schema
}

func (col *column) rule() string {
	if col.form == formRows {
		return fmt.Sprintf("the rows of the table %s", col.Embeds.Table.Name)
	}
	rule := fmt.Sprintf("the column %s is %s", col.Name, strings.Join(strings.Fields(cmp.Or(col.Native, string(col.Type))), " "))
	if col.needsValue() {
		rule += " NOT NULL"
	}
	return rule
}
