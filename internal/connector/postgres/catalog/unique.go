package catalog

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/expression"
	"github.com/tidemark/tidemark/internal/core/record"
)

// maxIndexesPerRule bounds the indexes that one rule's expressions may turn into.
const maxIndexesPerRule = 16

// uniqueFacts is a unique index or an exclusion constraint, of a table or of one of its partitions.
type uniqueFacts struct {
	Table, OID             uint32
	Name                   string
	Deferrable, NullsEqual bool
	// Overlaps says that it excludes by some operator other than equality.
	Overlaps bool
	// Expressions lists those of the Keys that are no column, and Conditions all that a row must meet to count.
	Expressions, Conditions string
	Keys                    []keyFacts
	// Reads names every column that it depends on.
	Reads []string
	Names printedNames
}

// printedNames has each column's name by the one that it is printed with. It is nil if those are the same.
type printedNames map[string]string

// parse reads expressions, and gives their columns their own names.
func (names printedNames) parse(text string) ([]expression.Node, error) {
	var rename func(nodes []expression.Node)
	rename = func(nodes []expression.Node) {
		for i, n := range nodes {
			if rename(n.Operands); n.Form == expression.Column && names != nil {
				nodes[i].Text = names[n.Text]
			}
		}
	}
	nodes, err := expression.Parse(text)
	rename(nodes)
	return nodes, err
}

type keyFacts struct {
	Column    string
	Collation uint32
	// Usual says that it is compared as its type always is, and AsText that it is compared as text.
	Usual, AsText bool
	Descends      bool
}

type policyFacts struct {
	Table uint32
	Name  string
	// HidesAll marks a table that has row security and no policy.
	HidesAll bool
}

// addRules gives a table an index for each rule that has such a form, and lists the others.
// A plain unique index is there already. It stays where the rule is wider than it, and keeps that part.
func (f *facts) addRules(t *tableFacts, r *Relation) {
	table := r.Table
	table.RuleColumns, table.RuleIDs = map[string][]int{}, map[string]uint32{}
	for _, u := range t.uniques {
		table.RuleIDs[u.Name] = u.OID
		for _, name := range u.Reads {
			table.RuleColumns[u.Name] = append(table.RuleColumns[u.Name], r.Place(name))
		}
		indexes, err := (&ruleReader{facts: f, table: t, relation: r}).indexes(u)
		if err != nil {
			table.OtherRules = append(table.OtherRules, record.Rule{Name: u.Name, Reason: err.Error(), Collides: true})
		} else if i := slices.IndexFunc(table.Indexes, func(ix record.Index) bool { return ix.Name == u.Name }); i >= 0 && u.Expressions+u.Conditions == "" {
			table.Indexes[i] = indexes[0]
		} else {
			table.Indexes = append(table.Indexes, slices.DeleteFunc(indexes, func(ix record.Index) bool { return followsFromKey(table, ix) })...)
		}
	}
	for _, p := range t.policies {
		rule := record.Rule{Name: p.Name, Reason: "it is a row-security policy, and a collection shows all its documents to whoever may read it"}
		if p.HidesAll {
			rule.Reason = "it is row security with no policy, and a collection shows all its documents to whoever may read it"
		}
		table.OtherRules = append(table.OtherRules, rule)
	}
	f.addLargeObjects(t, table)
}

// followsFromKey reports whether rows with different keys can never collide in an index.
func followsFromKey(t *record.Table, ix record.Index) bool {
	return ix.Collation == nil && !slices.ContainsFunc(t.Key, func(i int) bool { return !slices.Contains(ix.Columns, i) })
}

// ruleReader reads one rule. Its errors complete "the target will not enforce it, because".
type ruleReader struct {
	*facts
	table    *tableFacts
	relation *Relation
	// texts has the collation of each comparison of text so far.
	texts []*record.Collation
}

// choice is what one part of a rule's key comes to for the rows that meet a condition:
// a column's value, or else one constant.
type choice struct {
	columns []int
	where   record.Condition
}

var (
	errExpression = errors.New("it is on an expression, and a collection's index is on fields")
	errCondition  = errors.New("its condition is more than a comparison of columns with constants")
)

func (r *ruleReader) indexes(u uniqueFacts) ([]record.Index, error) {
	switch {
	case u.Overlaps:
		return nil, errors.New("it excludes rows by more than equality")
	case u.Deferrable:
		return nil, errors.New("it is deferrable, and a collection's index is checked at each write")
	}
	expressions, err := u.Names.parse(u.Expressions)
	if err != nil {
		return nil, errExpression
	}
	conditions, err := u.Names.parse(u.Conditions)
	if err != nil {
		return nil, errCondition
	}
	where, err := r.rowsWhere(expression.Node{Form: "AND", Operands: conditions}, verdict{is: true})
	if err != nil {
		return nil, err
	}
	choices := [][]choice{{{where: where}}}
	for _, key := range u.Keys {
		part := expression.Node{Form: expression.Column, Text: key.Column}
		if key.Column == "" {
			part, expressions = expressions[0], expressions[1:]
		}
		more, err := r.choices(part, key, u.NullsEqual)
		if err != nil {
			return nil, err
		}
		if choices = record.Product(choices, more); len(choices) > maxIndexesPerRule {
			return nil, errExpression
		}
	}
	return r.combine(u, choices)
}

// combine makes an index of each way to choose among the parts' choices.
func (r *ruleReader) combine(u uniqueFacts, choices [][]choice) (indexes []record.Index, err error) {
	form := record.Index{Name: u.Name, Unique: true, NullsEqual: u.NullsEqual}
	for _, form.Collation = range r.texts {
		if !reflect.DeepEqual(form.Collation, r.texts[0]) {
			return nil, errors.New("it compares texts under several collations, and a collection's index has one")
		}
	}
	for _, chosen := range choices {
		ix, where := form, always
		for _, c := range chosen {
			ix.Columns = append(ix.Columns, c.columns...)
			if where, err = both(where, c.where); err != nil {
				return nil, err
			}
		}
		if len(where) == 0 {
			continue
		}
		if !slices.ContainsFunc(where, func(tests []record.Test) bool { return len(tests) == 0 }) {
			ix.Where = where
		}
		indexes = append(indexes, ix)
	}
	return indexes, nil
}

// choices returns what a part of the key can come to, each choice in a list of its own.
func (r *ruleReader) choices(part expression.Node, key keyFacts, nullsEqual bool) ([][]choice, error) {
	if !key.Usual {
		return nil, errors.New("it compares values by an operator class of its own")
	}
	for part.Form == expression.Cast && key.AsText && isText(part.Text) ||
		part.Form == expression.Call && len(part.Operands) == 1 && slices.Contains([]string{"md5", "sha256", "sha512"}, part.Text) {
		if part.Form == expression.Call {
			key.Collation = 0
		}
		part, key.AsText = part.Operands[0], true // these give different results for different values
	}
	if _, constant := constantOf(part); constant {
		return [][]choice{{{where: always}}}, nil
	}
	if part.Form == expression.Call {
		return r.substitution(part, key, nullsEqual)
	}
	if column, _, ok := r.columnOf(part); ok {
		return [][]choice{{{[]int{column}, always}}}, r.compares(column, key)
	}
	yes, err := r.rowsWhere(part, verdict{is: true})
	if err != nil || nullsEqual {
		return nil, errExpression
	}
	no, err := r.rowsWhere(part, verdict{is: false})
	return [][]choice{{{where: yes}}, {{where: no}}}, err
}

// substitution reads COALESCE or NULLIF of a column and a constant. Both take that constant and null as alike.
func (r *ruleReader) substitution(call expression.Node, key keyFacts, nullsEqual bool) ([][]choice, error) {
	if call.Text != "COALESCE" && call.Text != "NULLIF" || len(call.Operands) != 2 {
		return nil, errExpression
	}
	test, err := r.test(call.Operands[0], record.NotIn, call.Operands[1])
	if err != nil {
		return nil, errExpression
	}
	choices := [][]choice{{{[]int{test.Column}, record.Condition{{test}}}}}
	if call.Text == "COALESCE" || nullsEqual {
		choices = append(choices, []choice{{where: passing(test, verdict{is: true, not: true})}})
	}
	return choices, r.compares(test.Column, key)
}

// alikeLiterals are the types that are known to have one text for equal values.
var alikeLiterals = []string{
	"inet", "cidr", "macaddr", "macaddr8", "time without time zone", "time with time zone", "money", `"bit"`, "bit varying", `"char"`,
	"oid", "xid8", "pg_lsn", "int4range", "int8range", "daterange", "tsrange", "tstzrange", "tid", "tsvector",
	"int4multirange", "int8multirange", "datemultirange", "tsmultirange", "tstzmultirange",
}

// compares notes that the rule compares a column, and fails if equal values could differ in their documents.
func (r *ruleReader) compares(column int, key keyFacts) error {
	c, a := r.relation.Table.Columns[column], r.attribute(column)
	base, modifier := r.base(a.Type, a.Modifier)
	if base.Element != 0 {
		base, modifier = r.base(base.Element, modifier)
	}
	typ := scalarType(base)
	var alike bool
	switch {
	case c.Generated:
		return fmt.Errorf("column %q is generated, and the target does not compute it", c.Name)
	case typ == record.Literal:
		alike = base.Kind == "e" || slices.Contains(alikeLiterals, base.SQL) || key.AsText && isCitext(base.SQL)
	case typ == record.Decimal || typ.IsFloat():
		alike = c.Type != record.Array && !key.AsText
	default:
		alike = typ != record.JSONB && (base.SQL != "bpchar" || modifier >= 0)
	}
	if !alike {
		return fmt.Errorf("equal values of column %q, whose type is %s, can be written differently", c.Name, c.Native)
	}
	collation, err := r.equality(key.Collation)
	if collation != nil && (c.Type != record.Text || base.SQL == "bpchar") {
		return fmt.Errorf("column %q is compared under a collation, and is no plain text", c.Name)
	}
	if typ == record.Text || typ == record.Literal {
		r.texts = append(r.texts, collation)
	}
	return err
}

func (r *ruleReader) attribute(column int) attributeFacts {
	name := r.relation.Table.Columns[column].Name
	return r.table.attributes[slices.IndexFunc(r.table.attributes, func(a attributeFacts) bool { return a.Name == name })]
}
