package direct

import (
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// fields returns the values by their dotted paths. A companion that is not needed is nil.
func (row cells) fields() (fields bson.D) {
	for _, c := range row {
		fields = append(fields, c.fields...)
	}
	return fields
}

func (row cells) id() any {
	id, _ := lookup(nest(slices.DeleteFunc(row.key().fields(), func(f bson.E) bool { return f.Value == nil })), "_id")
	return id
}

// nest makes a document of values by their dotted paths.
func nest(fields bson.D) (document bson.D) {
	for _, f := range fields {
		outer, _, dotted := strings.Cut(f.Key, ".")
		if !dotted {
			document = append(document, f)
		} else if _, done := lookup(document, outer); !done {
			var inner bson.D
			for _, other := range fields {
				if rest, within := strings.CutPrefix(other.Key, outer+"."); within {
					inner = append(inner, bson.E{Key: rest, Value: other.Value})
				}
			}
			document = append(document, bson.E{Key: outer, Value: nest(inner)})
		}
	}
	return document
}

func lookup(fields bson.D, key string) (any, bool) {
	if i := slices.IndexFunc(fields, func(f bson.E) bool { return f.Key == key }); i >= 0 {
		return fields[i].Value, true
	}
	return nil, false
}
