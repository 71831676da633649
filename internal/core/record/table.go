// Package record is the form in which Tidemark carries data: tables, packed
// rows and keys. Every side converts to and from it at its own edge, so the
// core compares and moves bytes without knowing any database.
//
// Equal values have equal bytes. Rows and keys are never changed once built,
// so they may be shared between goroutines and may point into a larger buffer.
package record

import (
	"cmp"
	"slices"
)

// Type is a column's type. It fixes the bytes of the column's values.
type Type string

// The types, each with the bytes of its values. Integers are big-endian.
const (
	Bool           Type = "bool"            // one byte, 0 or 1
	Int16          Type = "int16"           // as Int64, within 16 bits
	Int32          Type = "int32"           // as Int64, within 32 bits
	Int64          Type = "int64"           // eight bytes, two's complement
	Float32        Type = "float32"         // as Float64, and exact as a float32
	Float64        Type = "float64"         // eight bytes, IEEE 754, with one NaN
	Decimal        Type = "decimal"         // plain digits with their scale ("-1.10"), "NaN", "Infinity" or "-Infinity"
	Text           Type = "text"            // UTF-8
	Bytes          Type = "bytes"           // the bytes
	UUID           Type = "uuid"            // sixteen bytes
	Timestamp      Type = "timestamp"       // Int64 microseconds since 2000-01-01 UTC; the extremes are the infinities
	LocalTimestamp Type = "local_timestamp" // as Timestamp, with no zone
	Date           Type = "date"            // Int64 days since 2000-01-01; the extremes are the infinities
	JSON           Type = "json"            // its text, as written
	JSONB          Type = "jsonb"           // its text, in PostgreSQL's normal form
	Array          Type = "array"           // see ArrayValue
	Literal        Type = "literal"         // the source's own text form of any other type
	Rows           Type = "rows"            // see Embedding
)

// UnmarshalText gives a known type the constant's own bytes, which every row's
// checks then compare without reading them.
func (t *Type) UnmarshalText(text []byte) error {
	*t = Type(text)
	if i := slices.Index(scalarTypes, *t); i >= 0 {
		*t = scalarTypes[i]
	}
	return nil
}

// IsInteger reports whether t is an integer of any width.
func (t Type) IsInteger() bool { return t == Int64 || t == Int32 || t == Int16 }

// Within reports whether every value of t is one of other, with the same bytes.
func (t Type) Within(other Type) bool {
	return t == other || t == Int16 && other.IsInteger() || t == Int32 && other == Int64 || t == Float32 && other == Float64
}

// IsFloat reports whether t is a float of either width.
func (t Type) IsFloat() bool { return t == Float64 || t == Float32 }

// Column is one column of a table.
type Column struct {
	Name string `json:"name"`
	// Number, if not 0, stays with the column when it is renamed, and is higher for each one that is added.
	Number int  `json:"number,omitempty"`
	Type   Type `json:"type"`
	// Element is the type of an Array's elements.
	Element Type `json:"element,omitempty"`
	// Native is the source's own name for the type, such as "numeric(12,2)".
	Native string `json:"native,omitempty"`
	// NativeID, if not 0, stays with that type when it is renamed.
	NativeID uint32 `json:"native_id,omitempty"`
	// Base is that name for the values, or the elements, with domains looked through. It is empty if there are none.
	// It ends with "[][]" where each element is an array itself.
	Base string `json:"base,omitempty"`
	// Labels are those of an enum.
	Labels []string `json:"labels,omitempty"`
	// Scale, if set, is the number of fraction digits in every Decimal value.
	Scale *int `json:"scale,omitempty"`
	// Width, if set, is the number of characters that blanks fill every Text value up to.
	Width   int  `json:"width,omitempty"`
	NotNull bool `json:"not_null,omitempty"`
	// RefusesNull says that its domain does. Unlike with NotNull, a row may have one all the same.
	RefusesNull bool `json:"refuses_null,omitempty"`
	// ElementRefusesNull says the same of an Array's elements.
	ElementRefusesNull bool `json:"element_refuses_null,omitempty"`
	// MayBreakDomain says that its domain has a check which is not valid, and which an old value need not pass.
	MayBreakDomain bool `json:"may_break_domain,omitempty"`
	// Generated marks a column that the source computes from the others.
	Generated bool `json:"generated,omitempty"`
	// NeverNull says that the source refuses a row for which it computes null. A document may lack the value all the same.
	NeverNull bool `json:"never_null,omitempty"`
	// Inputs are the Numbers of those others.
	Inputs []int `json:"inputs,omitempty"`
	// AlwaysIdentity marks a column outside the key that keeps the value which its row was made with.
	AlwaysIdentity bool `json:"always_identity,omitempty"`
	// InOtherIndex says that it decides the entries of an index that limits their size, in a way that the table's Indexes do not show.
	InOtherIndex bool `json:"in_other_index,omitempty"`
	// Revision changes when the source alters the column's values in a way that its log does not show, such as a renamed label.
	Revision string `json:"revision,omitempty"`
	// Narrower, if set, reports whether a revision differs from that one only in that types had fewer values. Only a fresh description has it.
	Narrower func(revision string) bool `json:"-"`
	// Touched changes with such an alteration even if it has been undone. The log may then have values from in between.
	Touched string `json:"touched,omitempty"`
	// Version changes when the source alters the column in any way. So it shows which columns a rewrite of the table may have converted.
	Version string `json:"version,omitempty"`
	// Converted says that its Version may have come with the table's latest rewrite. Only a fresh description has it.
	Converted bool `json:"-"`
	// Volatile says that its default may give each row of one statement another value. Only a fresh description has it.
	Volatile bool `json:"-"`
	// Default, if set, has one value: that of a document with no such field.
	Default Row `json:"default,omitempty"`
	// Fill, if set, has one value: that of the rows which were there when the column was added.
	Fill Row `json:"fill,omitempty"`

	// Field is the column's path in a document, and As its representation
	// there. Package mapping sets both. Key columns live in _id, and have a path only if they are repeated beside it.
	Field []string `json:"field,omitempty"`
	As    string   `json:"as,omitempty"`
	// DropsZeros says that no document has one of its decimals as a string where a Decimal128 holds that with fewer last zeros.
	// Package mapping sets it in a column whose values may be too long for one, unless an earlier release has copied the table.
	DropsZeros bool `json:"drops_zeros,omitempty"`
	// Chosen says that the operator gave Field to recopy, so that it holds whatever the migration file says.
	Chosen bool `json:"chosen,omitempty"`
	// Named is what the migration file calls the column, if it has since been renamed.
	Named string `json:"named,omitempty"`
	// Unfilled says that a document with no such field stands for Fill, because the column came while the target was live.
	Unfilled bool `json:"unfilled,omitempty"`
	// Withheld says that an Unfilled column may be given no other value than Fill or null, and that no document has Fill written out. That lasts until its DefaultTakeover is accepted.
	Withheld bool `json:"withheld,omitempty"`
	// Omitted says that documents from an earlier release may lack the field, although it is now required.
	Omitted bool `json:"omitted,omitempty"`
	// Added says that it came during the migration, so a backup may lack it. Only a table with Excluded columns has it.
	Added bool `json:"added,omitempty"`
	// NullWritten says that its nulls are written out even with OmitNulls, since an edit has filled in the documents that lacked the field.
	NullWritten bool `json:"null_written,omitempty"`
	// Excluded marks a column that the target never gets. It is null in every row but those that the source gives a gateway.
	Excluded bool `json:"excluded,omitempty"`
	// Embeds is set in a column of type Rows, which the source's table does not have.
	Embeds *Embedding `json:"embeds,omitempty"`
}

// Nullable reports whether the source takes a write of null.
func (c *Column) Nullable() bool { return !c.NotNull && !c.RefusesNull }

// Table is the shape of a table's rows. Key, ShardKey and Index.Columns hold
// indexes into Columns.
type Table struct {
	// Name is what users call the table, in files, commands and requests.
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Key     []int    `json:"key"`
	// Identity, if set, stays with the table when it is renamed or rewritten, and passes to no other.
	Identity string `json:"identity,omitempty"`
	// KeyName is the source's name for the primary key, if it has one.
	KeyName string  `json:"key_name,omitempty"`
	Indexes []Index `json:"indexes,omitempty"`
	// RuleIDs has, by its name, a number that each unique index keeps for as long as it stands. A plan has them only for a table with EveryVersion.
	RuleIDs map[string]uint32 `json:"rule_ids,omitempty"`
	// Checks are the conditions on each row that the target keeps, in the order in which the source tests them.
	Checks Checks `json:"checks,omitempty"`
	// OtherRules are those of the source that no Index stands for in full.
	OtherRules []Rule `json:"other_rules,omitempty"`
	// Revision changes when the source alters the table's content in a way
	// that its log does not show, such as a rewrite or a detached partition.
	Revision string `json:"revision,omitempty"`
	// Unlogged, if set, changes with those alterations that can be told from a rewrite, such as a dropped partition.
	Unlogged string `json:"unlogged,omitempty"`
	// Parts has a partitioned table itself, and its partitions at any depth. A plan has those whose rows the proof covers, once its jobs are done.
	Parts []Part `json:"parts,omitempty"`
	// KeyOrder is set if the source's key can be made again.
	KeyOrder KeyOrder `json:"key_order,omitzero"`
	// MoneyLocale is the locale that its values of PostgreSQL's type money are written in. Empty is C.
	MoneyLocale string `json:"money_locale,omitempty"`
	// Encoding is the one that the source keeps text in, which may lack some characters. Empty is UTF-8.
	Encoding string `json:"encoding,omitempty"`
	// Alike has other revisions that stand for the same content. Only a fresh description has them.
	Alike []string `json:"-"`
	// RuleColumns has the columns that each uniqueness or exclusion rule reads, by its name. Only a fresh description has them.
	RuleColumns map[string][]int `json:"-"`
	// Takeovers are what the source does for the table and the target will not. Only a fresh description has them.
	Takeovers []Takeover `json:"-"`
	// Validations has a statement for each check among them that is NOT VALID, and has a form that a target can keep.
	Validations []string `json:"-"`
	// Proposed names the checks that an open transaction has yet to commit. Only a fresh description has them.
	Proposed []string `json:"-"`
	// Triggered has those of Insert, Update and Delete that fire one of the triggers among them.
	Triggered []OpKind `json:"-"`
	// References are its foreign keys. Only a fresh description has them.
	References []Reference `json:"-"`

	// Former has the Number of each column that has been dropped or renamed, by a name that the log may still use.
	Former map[string]int `json:"former,omitempty"`
	// FormerUntil has, for those names, a commit in the log after which they no longer stand for those columns.
	FormerUntil map[string]uint64 `json:"former_until,omitempty"`
	// DrawnKey says that a default, such as a sequence's, gives each new row a key of its own. Only a table with Excluded columns has it.
	DrawnKey bool `json:"drawn_key,omitempty"`
	// Retired has the fields of columns that were dropped while the target was live. Documents may have them.
	Retired []string `json:"retired,omitempty"`

	// Collection, ShardKey and EveryVersion are set by package mapping.
	Collection string `json:"collection,omitempty"`
	// ShardKey is the columns that the migration file shards the table on. Empty leaves that to the target.
	ShardKey     []int `json:"shard_key,omitempty"`
	EveryVersion bool  `json:"every_version,omitempty"`
	// Claimed says that the file lets claims keep the table's uniqueness rules, so that its documents may have receipts.
	Claimed bool `json:"claimed,omitempty"`
	// Member is set in the tables that Apart makes of a family.
	Member *Member `json:"-"`
	// OmitNulls says that a document lacks the field of a null. Ignored has the fields that it may have and no row does.
	OmitNulls bool     `json:"omit_nulls,omitempty"`
	Ignored   []string `json:"ignored,omitempty"`
	// Pin, if set, keeps the table where an earlier definition of it was placed.
	Pin *Pin `json:"pin,omitempty"`
}

// Pin is what a table's placement took from its indexes. See package placement.
type Pin struct {
	// ShardKey is empty for a table that stays whole.
	ShardKey []int `json:"shard_key,omitempty"`
	// Unique and Collides are what HasUniqueIndex and MayCollide said.
	Unique   bool `json:"unique,omitempty"`
	Collides bool `json:"collides,omitempty"`
	// Whole is unset in a pin of v0.3.0, whose Collides left CollidesSuffix to the table's latest revision.
	Whole bool `json:"whole,omitempty"`
}

// NameOfKey returns the name by which users know the primary key's rule and index.
func (t *Table) NameOfKey() string { return cmp.Or(t.KeyName, t.Name+"_pkey") }

// KeyHolds reports whether the columns are all in the primary key.
func (t *Table) KeyHolds(columns []int) bool {
	return !slices.ContainsFunc(columns, func(column int) bool { return !slices.Contains(t.Key, column) })
}

// Excludes reports whether any column is kept from the target.
func (t *Table) Excludes() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Excluded })
}

// ColumnIndex returns the index of the named column, or -1.
func (t *Table) ColumnIndex(name string) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name })
}
