package record

import "slices"

// Takeover is something that the source does for a table, and that falls to the application while the target is live.
type Takeover struct {
	// Name is as accept_lost has it.
	Name  string       `json:"name"`
	Kind  TakeoverKind `json:"kind"`
	Table string       `json:"table"`
	// Column is set if it is about one column's values.
	Column string `json:"-"`
}

// TakeoverKind is a noun, which accept_lost may have after "every".
type TakeoverKind string

// The kinds.
const (
	ForeignKeyTakeover TakeoverKind = "foreign key"
	CheckTakeover      TakeoverKind = "check"
	TriggerTakeover    TakeoverKind = "trigger"
	GeneratedTakeover  TakeoverKind = "generated column"
	DefaultTakeover    TakeoverKind = "default"
	ValuesTakeover     TakeoverKind = "unchecked column"
	BoundsTakeover     TakeoverKind = "partition bound"
	SubscriberTakeover TakeoverKind = "publication"
	EncodingTakeover   TakeoverKind = "encoding"
	SequenceTakeover   TakeoverKind = "sequence"
)

// Duty says what goes wrong with a kind of takeover unless the application does something, and what that is.
type Duty struct {
	Kind       TakeoverKind
	Harm, Task string
}

// Duties has every kind.
var Duties = []Duty{
	{ForeignKeyTakeover, "on the target nothing cascades and an orphan is taken, which blocks a rollback", "keep to it"},
	{CheckTakeover, "the target can take a row that breaks it, which blocks a rollback", "keep to it"},
	{TriggerTakeover, "it does not fire on the target, nor for the target's writes at a rollback", "do its work"},
	{GeneratedTakeover, "the target does not compute it", "write it whenever it writes what it is computed from"},
	{DefaultTakeover, "the target does not fill it in, so its queries and its updates find nothing in a document that lacks the field", "write the field in every insert"},
	{ValuesTakeover, "only PostgreSQL can judge its values, so the target takes a driver's unfit one, which blocks a rollback", "write only values that PostgreSQL stores as they are"},
	{BoundsTakeover, "the target takes a row that fits no partition, which blocks a rollback", "write only rows that have a partition"},
	{SubscriberTakeover, "rows that swap unique values on the target come back deleted and inserted again, in one transaction, and its subscribers see that", "have its subscribers take that for an update"},
	{EncodingTakeover, "the target takes characters that the source cannot store, which blocks a rollback", "write no such character"},
	{SequenceTakeover, "a rollback cannot tell which of its numbers were used on the target, and it would give those again", "move it past them with setval before a rollback"},
}

// Duty returns the kind's entry in Duties.
func (k TakeoverKind) Duty() Duty {
	if i := slices.IndexFunc(Duties, func(d Duty) bool { return d.Kind == k }); i >= 0 {
		return Duties[i]
	}
	return Duty{Kind: k, Harm: "the target does nothing like it", Task: "do its work"} // a node of a later release has named it
}

// Every returns the entry of accept_lost that accepts all of a kind, also those that come later.
func (k TakeoverKind) Every() string { return "every " + string(k) }

// AcceptedBy reports whether an entry of accept_lost names it, or its kind.
func (t Takeover) AcceptedBy(entries ...string) bool {
	return slices.Contains(entries, t.Name) || t.Kind != "" && slices.Contains(entries, t.Kind.Every())
}

// columnSuffixes keep the names of one column's takeovers apart, from each other and from its losses.
var columnSuffixes = map[TakeoverKind]string{GeneratedTakeover: ".generated", DefaultTakeover: ".default", ValuesTakeover: ".values"}

// ColumnTakeover returns the one of a kind for a column.
func (t *Table) ColumnTakeover(kind TakeoverKind, column string) Takeover {
	return Takeover{Name: t.Name + "." + column + columnSuffixes[kind], Kind: kind, Table: t.Name, Column: column}
}

// TakeOver adds a takeover, unless the table has it.
func (t *Table) TakeOver(kind TakeoverKind, name string) {
	if takeover := (Takeover{Name: name, Kind: kind, Table: t.Name}); !slices.Contains(t.Takeovers, takeover) {
		t.Takeovers = append(slices.Clip(t.Takeovers), takeover)
	}
}

// Judged reports whether a validator can tell which values of the column PostgreSQL stores as they are.
func (c *Column) Judged() bool {
	if c.Type != Literal {
		return c.Type != JSON && c.Type != JSONB && c.Type != Array
	}
	form, known := c.PrintedAs()
	return c.Labels != nil || known && form.Holds == nil && !form.Reworded
}
