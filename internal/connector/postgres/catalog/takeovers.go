package catalog

import (
	"regexp"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/expression"
	"github.com/tidemark/tidemark/internal/core/record"
)

// constraintFacts is a foreign key, a check, a trigger, a rewriting rule or a generated column.
type constraintFacts struct {
	Table            uint32
	Kind             record.TakeoverKind
	Name, Expression string
	NotValid         bool
	// Events has the bits of a trigger's tgtype, and all for a rule.
	Events int
	// Numbers has each column's number, by its name in Expression.
	Numbers map[string]int
}

var triggerEvents = []struct {
	bit int
	op  record.OpKind
}{{1 << 2, record.Insert}, {1 << 3, record.Delete}, {1 << 4, record.Update}}

// propose adds a check that is yet to be committed. It takes the place of one that it validates.
func (t *tableFacts) propose(c constraintFacts) {
	t.constraints = slices.DeleteFunc(t.constraints, func(was constraintFacts) bool { return was.Kind == c.Kind && was.Name == c.Name && was.NotValid })
	t.constraints, t.proposed = append(t.constraints, c), append(t.proposed, c.Name)
}

type domainCheckFacts struct {
	Type             uint32
	Name, Expression string
	NotValid         bool
}

// addConstraints gives a table the valid checks that have a record.Expr, in the order in which the server tests them. It lists the rest, and its other constraints, as takeovers.
func (f *facts) addConstraints(t *tableFacts, r *Relation) {
	table := r.Table
	table.Proposed = t.proposed
	reader := func(numbers map[string]int) *checkReader {
		return &checkReader{ruleReader: ruleReader{facts: f, table: t, relation: r}, numbers: numbers}
	}
	addCheck := func(owner, name, text string, notValid bool, numbers map[string]int) {
		holds, ok := reader(numbers).read(text)
		if ok && !notValid {
			table.Checks = append(table.Checks, record.Check{Name: name, Holds: holds.Expr})
			return
		}
		// A validator cannot tell the old rows, which may break a check that is not valid, from new ones.
		if table.TakeOver(record.CheckTakeover, name); ok {
			table.Validations = append(table.Validations, "ALTER "+owner+" VALIDATE CONSTRAINT "+Quote(name))
		}
	}
	for i, c := range table.Columns {
		// A domain within an array, a range or a composite is about no column.
		for _, check := range f.checksOf(r.Columns[i].TypeOID) {
			numbers := map[string]int{}
			if domain, _ := f.base(check.Type, 0); domain.OID == r.Columns[i].BaseOID {
				numbers[expression.DomainValue] = c.Number
			}
			table.Columns[i].MayBreakDomain = table.Columns[i].MayBreakDomain || check.NotValid
			addCheck("DOMAIN "+f.types[check.Type].SQL, check.Name, check.Expression, check.NotValid, numbers)
		}
	}
	for _, c := range t.constraints {
		switch c.Kind {
		case record.CheckTakeover:
			addCheck("TABLE "+r.SQL, c.Name, c.Expression, c.NotValid, c.Numbers)
		case "index": // it holds wherever the expressions can be computed
			addCheck("TABLE "+r.SQL, c.Name, "(num_nulls("+c.Expression+") >= 0)", false, c.Numbers)
		case record.GeneratedTakeover:
			if holds, ok := reader(c.Numbers).computed(r.Place(c.Name), c.Expression); ok {
				table.Checks = append(table.Checks, record.Check{Name: c.Name, Holds: holds.Expr})
			}
		case record.TriggerTakeover: // many tables have triggers of one name
			table.TakeOver(c.Kind, table.Name+"."+c.Name)
			for _, event := range triggerEvents {
				if c.Events&event.bit != 0 && !slices.Contains(table.Triggered, event.op) {
					table.Triggered = append(table.Triggered, event.op)
				}
			}
		default:
			table.TakeOver(c.Kind, c.Name)
		}
	}
}

// checksOf returns those of the domains that a type is made of.
func (f *facts) checksOf(typ uint32) (checks []domainCheckFacts) {
	f.visitTypes(typ, func(part typeFacts) { checks = append(slices.Clone(f.domainChecks[part.OID]), checks...) })
	return checks
}

// plainNull matches NULL with any casts. The server prints keywords in upper case, and types in lower case or quoted.
var plainNull = regexp.MustCompile(`^\(*NULL(::([a-z0-9_ .,:()[\]]|"[^"]*")+)?$`)

// HasDefault reports whether an insert that leaves the column out may give it anything but null.
func (c Column) HasDefault() bool { return c.Default != "" && !plainNull.MatchString(c.Default) }

// addTakeovers lists what only PostgreSQL does for a table.
func (f *facts) addTakeovers(t *tableFacts, r *Relation) {
	f.addConstraints(t, r)
	table := r.Table
	for i, c := range table.Columns {
		column := r.Columns[i]
		add := func(kind record.TakeoverKind) {
			table.Takeovers = append(table.Takeovers, table.ColumnTakeover(kind, c.Name))
		}
		if c.Generated {
			add(record.GeneratedTakeover)
			continue
		}
		if column.HasDefault() {
			add(record.DefaultTakeover)
		}
		if !c.Judged() && !isCitext(column.BaseSQL) { // that keeps any text as it is
			add(record.ValuesTakeover)
		}
	}
	if r.Partitioned {
		table.TakeOver(record.BoundsTakeover, table.Name+".partitions")
	}
	if !slices.Contains([]string{"UTF8", "SQL_ASCII"}, f.encoding) {
		table.TakeOver(record.EncodingTakeover, "encoding."+f.encoding)
	}
}
