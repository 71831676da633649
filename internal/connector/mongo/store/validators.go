package store

import (
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// ValidatorTitle starts the title of each validator that Tidemark has made. A digest of its rules follows.
const ValidatorTitle = "tidemark: "

// Vigilance is how much a validator refuses. Each level includes those before it.
type Vigilance int

const (
	// RefusesNothing is the least vigilance.
	RefusesNothing Vigilance = iota
	// RefusesSourceSpellings keeps replay from storing a row that a unique index would misjudge.
	RefusesSourceSpellings
	// RefusesSpellings keeps the application from it too. It is part of the unique indexes, and outlasts the migration with them. So do the checks.
	RefusesSpellings
	// RefusesUnfit is for as long as there is a way back.
	RefusesUnfit
)

// Spellings returns the spellings of values that a collection's validator refuses at a level of vigilance.
func (c *Collection) Spellings(level Vigilance) []mapping.Spelling {
	return slices.DeleteFunc(c.Codec.Spellings(c.Place.ShardKey...), func(s mapping.Spelling) bool {
		return level == RefusesNothing || level == RefusesSourceSpellings && !s.InRows
	})
}

func (c *Collection) misspellings() (filters bson.A) {
	for _, s := range c.Spellings(RefusesSourceSpellings) {
		filters = append(filters, s.Found)
	}
	return filters
}

// OwnValidator returns the title of the collection's validator, and whether it has none or Tidemark's.
func (e CatalogEntry) OwnValidator() (title string, ours bool) {
	if e.Shut() {
		return documents.ShutterTitle, true
	}
	title, _ = e.Options.Validator.Lookup("$or", "0", "$jsonSchema", "title").StringValueOK()
	elements, _ := e.Options.Validator.Elements() // There are none if it is absent.
	return title, len(elements) == 0 || strings.HasPrefix(title, ValidatorTitle)
}
