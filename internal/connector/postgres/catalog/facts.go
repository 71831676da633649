package catalog

import (
	"context"
	_ "embed" // for the queries
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
)

// Each query fills the struct of the same name, by position.
var (
	//go:embed sql/tables.sql
	tablesQuery string
	//go:embed sql/attributes.sql
	attributesQuery string
	//go:embed sql/indexes.sql
	indexesQuery string
	//go:embed sql/members.sql
	membersQuery string
	//go:embed sql/types.sql
	typesQuery string
	//go:embed sql/uniques.sql
	uniquesQuery string
	//go:embed sql/policies.sql
	policiesQuery string
	//go:embed sql/collations.sql
	collationsQuery string
	//go:embed sql/constraints.sql
	constraintsQuery string
	//go:embed sql/domain_checks.sql
	domainChecksQuery string
	//go:embed sql/proposals.sql
	proposalsQuery string
)

// facts is what the catalogs said at one moment.
type facts struct {
	// searchPath is the session's own, which the queries here do not use.
	searchPath []string
	user       string
	encoding   string
	version    int
	tables     []*tableFacts
	types      map[uint32]typeFacts
	collations map[uint32]collationFacts
	// domainChecks has them by their domain.
	domainChecks map[uint32][]domainCheckFacts
	// computed has the text of each default that the server had to compute, by its query.
	computed map[string][]byte
	// largeObjects says that the database has any.
	largeObjects bool
}

type tableFacts struct {
	OID                   uint32
	Schema, Name, Kind    string
	IsPartition, Inherits bool
	// HidesRows says that row-level security applies to this user.
	HidesRows bool
	// Stranger is its owner, quoted, unless this user has the owner's rights.
	Stranger string

	attributes  []attributeFacts
	indexes     []indexFacts
	keyParts    []keyPartFacts
	uniques     []uniqueFacts
	searched    []searchedFacts
	policies    []policyFacts
	constraints []constraintFacts
	references  []referenceFacts
	// proposed names those of its constraints that an open transaction has yet to commit.
	proposed []string
	// constants has the numbers of the columns whose default always gives one value.
	constants []int16
	keyless   keylessFacts
	members   []memberFacts
	unlogged  []changeFacts
}

type attributeFacts struct {
	Table               uint32
	Number              int16
	Name, Native        string
	Type                uint32
	Modifier            int32
	Dropped, NotNull    bool
	Collation           uint32
	Generated, Identity string
	// Default is the SQL of its own default or its domain's, or empty.
	Default    string
	Expression string
	// Version is the transaction that last altered it.
	Version string
	// InOtherIndex and Volatile are those of record.Column.
	InOtherIndex, Volatile bool
}

type indexFacts struct {
	Table      uint32
	Name       string
	Attributes []int16
	// Plain says that it is a B-tree or hash index of whole columns and all rows.
	Plain, Primary, Identity, Unique bool
	Exclusion, Deferrable            bool
	OperatorSchemas                  []string
	// Finer says that a replica identity may tell apart values which the columns' own operators take as equal.
	Finer bool
	// Rule is the OID of its constraint, or else its own. File is that of its entries.
	Rule, File uint32
}

// memberFacts describes a table itself, or one of its partitions at any depth.
type memberFacts struct {
	Table                        uint32
	SQL, Kind                    string
	Persistence, ReplicaIdentity string
	IdentityColumns              []string
	OwnConstraints               bool
	// Fills has the defaults that columns were added with, which old rows got with no write.
	Fills map[string]string
	// PartitionedBy has the columns of its partition key, and an empty name for an expression.
	PartitionedBy []string
	// These are as in record.Part. Detaching says that queries of the table no longer read it.
	OID, File, Link uint32
	Detaching       bool
	Bytes           int64
	// Empty says that it has no page, and has not been detached since it was made.
	Empty bool
	// IndexVersions are the transactions that last built or altered its indexes. A rewrite builds them all.
	IndexVersions []string
}

type typeFacts struct {
	OID       uint32
	SQL, Kind string
	// Base, Modifier and their name BaseName describe a domain, and Element an array.
	Base      uint32
	Modifier  int32
	BaseName  string
	Element   uint32
	Delimiter string
	NotNull   bool
	// Parts are all the types that this one is made of, and Fields those of a composite, in order.
	Parts, Fields []uint32
	// Definition changes when the text of stored values does.
	Definition string
	// Values are the OIDs of an enum's values, in order, and Labels their texts.
	Values []uint32
	Labels []string
	// Renames changes whenever an enum's value is renamed, if only back.
	Renames string
}

// changeFacts is something that happened to a table during the migration and
// that the log does not show.
type changeFacts struct {
	Table  uint32
	Change string
}

func (t *tableFacts) sql() string { return Quote(t.Schema, t.Name) }

// keyIndex returns the primary key, or else the replica identity's index, or nil.
func (t *tableFacts) keyIndex() *indexFacts {
	i := slices.IndexFunc(t.indexes, func(ix indexFacts) bool { return ix.Primary })
	if i < 0 {
		i = slices.IndexFunc(t.indexes, func(ix indexFacts) bool { return ix.Identity })
	}
	if i < 0 {
		return nil
	}
	return &t.indexes[i]
}

func readFacts(ctx context.Context, pool *pgxpool.Pool, names []string) (*facts, error) {
	schemas, tables := SplitNames(names)
	f := &facts{types: map[uint32]typeFacts{}, collations: map[uint32]collationFacts{}, domainChecks: map[uint32][]domainCheckFacts{}}
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}
	return f, pgx.BeginTxFunc(ctx, pool, options, func(tx pgx.Tx) error {
		var prepared, proposes bool
		err := tx.QueryRow(ctx, `
			SELECT (SELECT current_schemas(true)::text[] FROM `+confine.OwnPath+`), current_user::text, current_setting('server_encoding'), current_setting('server_version_num')::int,
				EXISTS (SELECT FROM pg_catalog.pg_largeobject_metadata), EXISTS (
				SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
				WHERE n.nspname = '_tidemark' AND c.relname = 'unlogged_changes' AND has_table_privilege(c.oid, 'SELECT')), EXISTS (
				SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
				WHERE n.nspname = '_tidemark' AND c.relname = 'proposals' AND pg_has_role(c.relowner, 'USAGE'))`,
		).Scan(&f.searchPath, &f.user, &f.encoding, &f.version, &f.largeObjects, &prepared, &proposes)
		if err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, "SET LOCAL search_path = pg_catalog"); err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, tablesQuery, schemas, tables)
		if f.tables, err = pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[tableFacts]); err != nil {
			return err
		}
		return f.readDetails(ctx, tx, prepared, proposes)
	})
}

func (f *facts) readDetails(ctx context.Context, tx pgx.Tx, prepared, proposes bool) error {
	byOID := map[uint32]*tableFacts{}
	oids := []uint32{}
	for _, t := range f.tables {
		byOID[t.OID], oids = t, append(oids, t.OID)
	}
	batch := &pgx.Batch{}
	queue(batch, attributesQuery, oids, func(a attributeFacts) { t := byOID[a.Table]; t.attributes = append(t.attributes, a) })
	queue(batch, indexesQuery, oids, func(ix indexFacts) { t := byOID[ix.Table]; t.indexes = append(t.indexes, ix) })
	queue(batch, keyPartsQuery, oids, func(p keyPartFacts) { t := byOID[p.Table]; t.keyParts = append(t.keyParts, p) })
	queue(batch, membersQuery, oids, func(m memberFacts) { t := byOID[m.Table]; t.members = append(t.members, m) })
	queue(batch, typesQuery, oids, func(t typeFacts) { f.types[t.OID] = t })
	queue(batch, uniquesQuery, oids, func(u uniqueFacts) { t := byOID[u.Table]; t.uniques = append(t.uniques, u) })
	queue(batch, searchedQuery, oids, func(s searchedFacts) { t := byOID[s.Table]; t.searched = append(t.searched, s) })
	queue(batch, policiesQuery, oids, func(p policyFacts) { t := byOID[p.Table]; t.policies = append(t.policies, p) })
	queue(batch, collationsQuery, oids, func(c collationFacts) { f.collations[c.OID] = c })
	queue(batch, constraintsQuery, oids, func(c constraintFacts) { t := byOID[c.Table]; t.constraints = append(t.constraints, c) })
	queue(batch, referencesQuery, oids, func(k referenceFacts) { t := byOID[k.Table]; t.references = append(t.references, k) })
	queue(batch, constantDefaultsQuery, oids, func(c constantFacts) { t := byOID[c.Table]; t.constants = append(t.constants, c.Number) })
	queue(batch, keylessQuery, oids, func(k keylessFacts) { byOID[k.Table].keyless = k })
	queue(batch, domainChecksQuery, oids, func(c domainCheckFacts) { f.domainChecks[c.Type] = append(f.domainChecks[c.Type], c) })
	if prepared {
		queue(batch, "SELECT root, change FROM _tidemark.unlogged_changes WHERE root = ANY ($1) ORDER BY 2", oids,
			func(c changeFacts) { t := byOID[c.Table]; t.unlogged = append(t.unlogged, c) })
	}
	if proposes {
		queue(batch, proposalsQuery, oids, func(c constraintFacts) { byOID[c.Table].propose(c) })
	}
	if err := tx.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	return f.computeDefaults(ctx, tx)
}

func queue[T any](batch *pgx.Batch, query string, oids []uint32, take func(T)) {
	batch.Queue(query, oids).Query(func(rows pgx.Rows) error {
		all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[T])
		for _, one := range all {
			take(one)
		}
		return err
	})
}
