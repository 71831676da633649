package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has what a validator refuses of embedded rows. No index compares the elements of one document, so it keeps their unique rules too.

// children is the embedded rows of one table, as an expression reaches them.
type children struct {
	// column is the parent's, which holds them.
	*column
	// outer is nil if the parent is the root.
	outer *children
	// name is that of the variable for one of them, and path is their field from the root down.
	name, path string
}

// embedded lists the tables under c's, at every level.
func (c *Codec) embedded(outer *children) (all []*children) {
	for i := c.table.Own(); i < len(c.columns); i++ {
		e := &children{column: &c.columns[i], outer: outer, name: "e", path: c.columns[i].field.path}
		if outer != nil {
			e.name, e.path = outer.name+"e", outer.path+"."+e.path
		}
		all = append(append(all, e), e.rows.embedded(e)...)
	}
	return all
}

func (e *children) variable() string { return "$$" + e.name }

// list is those of one parent.
func (e *children) list() bson.D {
	field := "$" + e.field.path
	if e.outer != nil {
		field = e.outer.variable() + "." + e.field.path
	}
	if e.Embeds.One {
		return op("$cond", hasType(field, "object"), bson.A{field}, bson.A{})
	}
	return op("$cond", op("$isArray", field), field, bson.A{})
}

// anywhere returns the filter for a document in which a condition holds for any of them. With no children, that is for the document itself.
func (e *children) anywhere(condition bson.D) bson.D {
	for ; e != nil; e = e.outer {
		condition = anyIn(e.list(), e.name, condition)
	}
	return bson.D{{Key: "$expr", Value: condition}}
}

// rowsSchema is schema for a column of embedded rows.
func (col *column) rowsSchema(excused []string) bson.D {
	var within []string
	for _, path := range excused {
		if rest, ok := strings.CutPrefix(path, col.field.path+"."); ok {
			within = append(within, rest)
		}
	}
	element := append(col.rows.Schema(within...), typed([]string{"object"}, !col.Embeds.One))
	if col.Embeds.One {
		return element
	}
	return bson.D{typed([]string{"array"}, true), {Key: "items", Value: element}}
}

// ofAny turns what finds a row into what finds a document with such an embedded row.
func (e *children) ofAny(s Spelling) Spelling {
	if s.Advice = fmt.Sprintf("%s, within %q", s.Advice, e.path); !uses(s.Found, hasSubtype) {
		s.Found = e.anywhere(matches(e.variable(), s.Found))
		return s
	}
	for ; e != nil; e = e.outer {
		if e.Embeds.One {
			s.Found = beneath(e.field.path, s.Found)
		} else {
			s.Found = where(e.field.path, "$elemMatch", s.Found)
		}
	}
	return s
}

func (c *Codec) unfitElements() (unfit []Spelling) {
	for _, e := range c.embedded(nil) {
		for _, s := range e.rows.unfitValues() {
			unfit = append(unfit, e.ofAny(s))
		}
	}
	return unfit
}

// elementRules lists what breaks the keys, unique rules and checks of embedded rows.
func (c *Codec) elementRules() (refused []Spelling) {
	for _, e := range c.embedded(nil) {
		t := e.Embeds.Table
		key := record.Index{Name: t.NameOfKey(), Columns: t.Key}
		refused = append(refused, e.keep(key, e.keyTwice(), true)...)
		for _, index := range t.Indexes {
			if twice, _ := e.valueTwice(index); twice != nil {
				refused = append(refused, e.keep(index, twice, false)...)
			}
		}
		for _, check := range t.Checks {
			refused = append(refused, e.ofAny(Spelling{Rule: check.Name, Advice: "keep to its condition", Found: e.rows.Breach(check)}))
		}
	}
	return refused
}

// keep returns the refusals of one rule: of its duplicates, and of the spellings that would hide one.
func (e *children) keep(rule record.Index, twice bson.D, unfit bool) []Spelling {
	refused := []Spelling{{Rule: rule.Name, Advice: fmt.Sprintf("give no two rows of %q the same values in it", e.path), Found: twice, Unfit: unfit}}
	for i := range e.Embeds.Table.Own() {
		for _, s := range e.rows.columns[i].spellings(useOf(rule, i)) {
			// No key can be waived, so a row of the source must not be refused for one.
			if s.Rule = rule.Name; (!s.InRows || !unfit) && !slices.Contains(e.Embeds.Link, i) {
				refused = append(refused, e.ofAny(s))
			}
		}
	}
	return refused
}

func hasDuplicates(list bson.D) bson.D {
	return let(op("$ne", op("$size", "$$a"), op("$size", op("$setUnion", "$$a"))), list)
}

// keyTwice finds two rows with one key. Unless that has the link, they may have different parents within the document.
func (e *children) keyTwice() bson.D {
	t, key := e.Embeds.Table, bson.A{}
	for _, column := range t.Key {
		key = append(key, e.valueOf(column)...)
	}
	keys, scope := eachIn(e.list(), e.name, key), e.outer
	for ; scope != nil && !t.KeyHolds(e.Embeds.Link); scope = scope.outer {
		keys = bson.D{{Key: "$reduce", Value: bson.D{
			{Key: "input", Value: eachIn(scope.list(), scope.name, keys)}, {Key: "initialValue", Value: bson.A{}}, {Key: "in", Value: op("$concatArrays", "$$value", "$$this")},
		}}}
	}
	return scope.anywhere(hasDuplicates(keys))
}

// valueOf returns the fields that tell a column's values apart within a document. A link has its parent's, and the root's key needs none.
func (e *children) valueOf(column int) bson.A {
	if i := slices.Index(e.Embeds.Link, column); i >= 0 && e.outer == nil {
		return nil
	} else if i >= 0 {
		return e.outer.valueOf(e.outer.Embeds.Table.Key[i])
	}
	return e.fields(e.rows.indexKeys(record.Index{Columns: []int{column}}, true))
}

func (e *children) fields(indexKeys bson.D) (values bson.A) {
	for _, key := range indexKeys {
		values = append(values, e.variable()+"."+key.Key) // In a list, a missing field is null.
	}
	return values
}

// valueTwice finds two children of one parent that break a unique index. It is nil if there is nothing to keep, or with the reason why it cannot be kept.
func (e *children) valueTwice(index record.Index) (bson.D, error) {
	t, link := e.Embeds.Table, e.Embeds.Link
	switch {
	case !index.Unique || t.Loses(index.Name) || index.HoldsUnder(t.Key) || e.Embeds.One:
		return nil, nil
	case slices.ContainsFunc(link, record.Index{Where: index.Where}.Uses):
		return nil, errors.New("its condition is on a column that names the parent")
	}
	index.Columns = slices.DeleteFunc(slices.Clone(index.Columns), func(i int) bool { return slices.Contains(link, i) })
	options, err := e.rows.uniqueOptions(index, nil)
	if options == nil || err != nil {
		return nil, err
	}
	ruled := e.list()
	if len(options) > 1 {
		ruled = bson.D{{Key: "$filter", Value: bson.D{{Key: "input", Value: ruled}, {Key: "as", Value: e.name}, {Key: "cond", Value: matches(e.variable(), options[1].Value.(bson.D))}}}}
	}
	return e.outer.anywhere(hasDuplicates(eachIn(ruled, e.name, e.fields(options[0].Value.(bson.D))))), nil
}

// keepElementRules leaves an embedded table the checks and the unique rules that a validator can keep.
func (m *mapper) keepElementRules() {
	t := &m.table
	e := children{column: &column{Column: record.Column{Embeds: m.embedding}, rows: newElementCodec(m.embedding), field: &field{}}}
	m.keepChecks(e.rows)
	for _, index := range t.Indexes {
		if _, err := e.valueTwice(index); err != nil {
			t.Lose(record.Rule{Name: index.Name, Reason: err.Error(), Collides: true})
		}
	}
}
