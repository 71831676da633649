package record

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Index is a secondary index over plain columns. A unique one is a rule, which
// the other fields qualify. One rule of the source may take several, of one name.
type Index struct {
	Name string `json:"name"`
	// Columns may be empty in a unique index, which then allows one row.
	Columns []int `json:"columns"`
	Unique  bool  `json:"unique,omitempty"`
	// Where, if set, picks the rows that the rule is about, or that queries look for.
	Where Condition `json:"where,omitempty"`
	// NullsEqual says that two nulls collide. Otherwise a row with a null collides with none.
	NullsEqual bool `json:"nulls_equal,omitempty"`
	// Collation, if set, compares all text of Columns and Where. Otherwise its bytes do.
	Collation *Collation `json:"collation,omitempty"`
	// Claim, if set, is the name under which a target keeps the rule by claims, in place of a unique index. Package mapping sets it.
	Claim string `json:"claim,omitempty"`
	// Declared says that the migration file asks for it, and that the source does not have it.
	Declared bool `json:"declared,omitempty"`
	// Forms, if set, has one for each column. A rule of the source has none.
	Forms []KeyForm `json:"forms,omitempty"`
}

// KeyForm is how an index takes one of its columns.
type KeyForm struct {
	// Within is a dotted path into the column's value.
	Within     string `json:"within,omitempty"`
	Descending bool   `json:"descending,omitempty"`
}

// Form returns that of the column in some place.
func (ix Index) Form(place int) KeyForm {
	if place < len(ix.Forms) {
		return ix.Forms[place]
	}
	return KeyForm{}
}

// Equal reports whether two indexes have one name and one definition.
func (ix Index) Equal(other Index) bool { return ix.Name == other.Name && ix.SameRule(other) }

// SameRule reports whether two indexes have one definition.
func (ix Index) SameRule(other Index) bool {
	sameTest := func(a, b Test) bool {
		return a.Column == b.Column && a.Operator == b.Operator && slices.EqualFunc(a.Values, b.Values, slices.Equal)
	}
	return slices.Equal(ix.Columns, other.Columns) && slices.Equal(ix.Forms, other.Forms) && ix.Unique == other.Unique &&
		ix.NullsEqual == other.NullsEqual && reflect.DeepEqual(ix.Collation, other.Collation) &&
		slices.EqualFunc(ix.Where, other.Where, func(a, b []Test) bool { return slices.EqualFunc(a, b, sameTest) })
}

// HoldsUnder reports whether MongoDB can enforce a unique index on a collection
// that is sharded on these columns, if any: rows that collide must be on one shard, unless claims keep them apart.
func (ix Index) HoldsUnder(shardKey []int) bool {
	return ix.Claim != "" || !slices.ContainsFunc(shardKey, func(column int) bool { return ix.Collation != nil || !slices.Contains(ix.Columns, column) })
}

// Collation is ICU's root collation, with some of its options.
type Collation struct {
	// Strength is 1 to tell letters apart, 2 for accents as well, and 3 for case as well.
	Strength          int  `json:"strength"`
	CaseLevel         bool `json:"case_level,omitempty"`
	IgnorePunctuation bool `json:"ignore_punctuation,omitempty"`
	Numeric           bool `json:"numeric,omitempty"`
}

// Condition holds for a row that passes all the tests of any of its cases.
type Condition [][]Test

// Product returns each list of a followed by each list of b.
func Product[S ~[][]T, T any](a, b S) S {
	product := make(S, 0, len(a)*len(b))
	for _, first := range a {
		for _, second := range b {
			product = append(product, slices.Concat(first, second))
		}
	}
	return product
}

// Test compares a column with constants. A null passes only IsNull.
type Test struct {
	Column   int      `json:"column"`
	Operator Operator `json:"operator"`
	// Values are the constants' bytes: any number for In and NotIn, and one for an order.
	Values [][]byte `json:"values,omitempty"`
}

// Operator is how a Test compares.
type Operator string

// The operators. NotIn with no values passes every value but null.
const (
	IsNull  Operator = "is null"
	In      Operator = "in"
	NotIn   Operator = "not in"
	Below   Operator = "<"
	AtMost  Operator = "<="
	Above   Operator = ">"
	AtLeast Operator = ">="
)

// Rule is a uniqueness, exclusion or row-security rule that a target does not enforce.
type Rule struct {
	// Name is that of the index, constraint or policy.
	Name string `json:"name"`
	// Reason completes "the target will not enforce it, because".
	Reason string `json:"reason"`
	// Collides says that it keeps two rows from standing together.
	Collides bool `json:"collides,omitempty"`
	// LargeObjects says that what is lost is no rule, but the large objects that the column of this Name refers to.
	LargeObjects bool `json:"large_objects,omitempty"`
	// Spelling says that what is lost is how the JSON in the column of this Name was written.
	Spelling bool `json:"spelling,omitempty"`
	// Guessed says that what is lost is the column of this Name, which is excluded only because its table looks like another's copy.
	Guessed bool `json:"guessed,omitempty"`
}

// LargeObjectsOf returns the Rule that stands for a column's large objects.
func (t *Table) LargeObjectsOf(column string) Rule {
	return Rule{Name: t.Name + "." + column, Reason: "only their numbers are moved", LargeObjects: true}
}

// HasUniqueIndex reports whether two of the table's rows can collide on
// something other than their key.
func (t *Table) HasUniqueIndex() bool {
	return slices.ContainsFunc(t.Indexes, func(ix Index) bool { return ix.Unique })
}

// MadeSince returns a test for the unique indexes of t that are known to have been made after it was described as was.
// Rows may have broken such a rule in between, even if was has one like it.
func (t *Table) MadeSince(was *Table) func(Index) bool {
	stood := slices.Collect(maps.Values(was.RuleIDs))
	return func(ix Index) bool {
		id, known := t.RuleIDs[ix.Name]
		return ix.Unique && known && len(stood) > 0 && !slices.Contains(stood, id)
	}
}

// Collides reports whether any rule keeps two of the table's rows from standing together, whether or not a target enforces it.
func (t *Table) Collides() bool {
	return t.HasUniqueIndex() || slices.ContainsFunc(t.OtherRules, func(r Rule) bool { return r.Collides })
}

// CollidesSuffix ends the revision of a table whose rows can collide in a way
// that Table has no words for. It is in the revision so that every
// process picks lanes from the same plan, and none from a later catalog.
const CollidesSuffix = "+collides"

// MayCollide reports whether rows with different keys can exclude each other in any way.
func (t *Table) MayCollide() bool {
	return t.Collides() || strings.HasSuffix(t.Revision, CollidesSuffix)
}

// Collided is MayCollide for the definition that the table's lanes were chosen by.
func (t *Table) Collided() bool {
	if t.Pin == nil {
		return t.MayCollide()
	}
	return t.Pin.Collides || !t.Pin.Whole && strings.HasSuffix(t.Revision, CollidesSuffix)
}

// Loses reports whether OtherRules has a rule of this name.
func (t *Table) Loses(name string) bool {
	return slices.ContainsFunc(t.OtherRules, func(r Rule) bool { return r.Name == name })
}

// Lose adds a rule to OtherRules, unless one of its name is there.
func (t *Table) Lose(rule Rule) {
	if !t.Loses(rule.Name) {
		t.OtherRules = append(t.OtherRules, rule)
	}
}

// Uses reports whether a column is among the index's own, or in its condition.
func (ix Index) Uses(column int) bool {
	return slices.Contains(ix.Columns, column) || slices.ContainsFunc(slices.Concat(ix.Where...), func(test Test) bool { return test.Column == column })
}
