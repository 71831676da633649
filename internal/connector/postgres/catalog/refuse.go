package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

const leaveOut = "name it under exclude_tables"

// unstableTypes print the present name of a catalog object, or cannot be read back.
var unstableTypes = []string{
	"aclitem", "regclass", "regcollation", "regconfig", "regdictionary", "regnamespace", "regoper", "regoperator",
	"regproc", "regprocedure", "regrole", "regtype", "gtsvector", "pg_node_tree", "pg_ndistinct", "pg_dependencies",
	"pg_mcv_list", "pg_brin_bloom_summary", "pg_brin_minmax_multi_summary",
}

type refuseFunc func(text, fix string)

// refusals lists why a table cannot be migrated without loss or harm.
func (f *facts) refusals(t *tableFacts) (problems []side.Problem) {
	refuse := func(text, fix string) {
		problems = append(problems, side.Problem{Table: Name(t.Schema, t.Name), Text: text, Fix: fix})
	}
	switch {
	case t.Kind != "r" && t.Kind != "p":
		refuse("it is not a table, so the log does not show its changes", leaveOut)
		return problems
	case t.IsPartition:
		refuse("it is a partition, which migrates as part of its partitioned table", "name the partitioned table in its place")
		return problems
	case t.Inherits:
		refuse("it uses table inheritance, under which a key need not be unique", "end the inheritance with NO INHERIT, or "+leaveOut)
	}
	if t.HidesRows {
		refuse("row-level security would hide rows from the migration's user", "ALTER ROLE "+Quote(f.user)+" BYPASSRLS")
	}
	for _, m := range t.members {
		if m.Kind == "f" {
			refuse("its partition "+m.SQL+" is a foreign table", "move its rows to a local partition and detach it, or "+leaveOut)
		} else if m.Persistence != "p" {
			refuse(m.SQL+" is unlogged, so the log does not show its changes", "ALTER TABLE "+m.SQL+" SET LOGGED")
		}
	}
	for _, a := range t.attributes {
		f.visitTypes(a.Type, func(part typeFacts) {
			if slices.Contains(unstableTypes, part.SQL) {
				refuse(fmt.Sprintf("column %q holds the type %s, whose text does not stand for one value", a.Name, part.SQL),
					"have each query, trigger, index and generated column that uses it take text, and then run: ALTER TABLE "+t.sql()+" ALTER "+Quote(a.Name)+" TYPE text")
			}
		})
	}
	for _, ix := range t.indexes {
		if ix.Deferrable && !ix.Plain && !ix.Primary {
			refuse(fmt.Sprintf("the exclusion constraint %q is deferrable, so replay would not be checked against it", ix.Name),
				"drop the constraint, and add it again without DEFERRABLE")
		}
	}
	f.refuseKey(t, refuse)
	f.refuseStaleCollations(t, refuse)
	// A refused table skips the checks of privileges, and this would only show in a second pass.
	if len(problems) > 0 && t.Stranger != "" {
		refuse("the migration's user may not publish or fence it", "GRANT "+t.Stranger+" TO "+Quote(f.user))
	}
	return problems
}

func (f *facts) refuseKey(t *tableFacts, refuse refuseFunc) {
	key := t.keyIndex()
	if key == nil {
		refuse("it has no primary key", t.keyFix())
		return
	}
	names := t.namesOf(key.Attributes)
	for _, number := range key.Attributes {
		if a := t.attributes[number-1]; a.Generated != "" {
			refuse(fmt.Sprintf("the key column %q is generated, so replay could not write it", a.Name),
				"make it a plain column that the application fills, or "+leaveOut)
		}
	}
	replaceKey := "ALTER TABLE " + t.sql() + " DROP CONSTRAINT " + Quote(key.Name) + ", ADD PRIMARY KEY (" + quoteEach(names) + ")"
	if key.Deferrable {
		refuse("its primary key is deferrable, so the log can show two rows under one key", replaceKey)
	}
	if !key.Plain {
		terms := strings.ReplaceAll(quoteEach(names), `", "`, `" WITH =, "`) + " WITH &&"
		refuse("its primary key is WITHOUT OVERLAPS, which gives no order to copy in", replaceKey+", ADD EXCLUDE USING gist ("+terms+")")
	}
	if key.Finer || key.Plain && len(f.keyParts(t)) < len(names) {
		refuse(fmt.Sprintf("the index %q compares its key otherwise than the columns do, so a copy could pass over rows", key.Name),
			"ALTER TABLE "+t.sql()+" ADD PRIMARY KEY ("+quoteEach(names)+")")
	}
	for _, schema := range key.OperatorSchemas {
		if !slices.Contains(f.searchPath, schema) {
			refuse(fmt.Sprintf("the operators that order its key are in the schema %q, which is not on the search path", schema),
				"ALTER ROLE "+Quote(f.user)+" SET search_path = "+quoteEach(append(slices.Clone(f.searchPath), schema)))
		}
	}
	f.refuseIdentity(t, key, names, refuse)
}

func (f *facts) refuseIdentity(t *tableFacts, key *indexFacts, keyColumns []string, refuse refuseFunc) {
	virtual := slices.ContainsFunc(t.attributes, func(a attributeFacts) bool { return a.Generated == "v" })
	for _, m := range t.members {
		covers := m.ReplicaIdentity == "f" || m.ReplicaIdentity == "d" && key.Primary ||
			!slices.ContainsFunc(keyColumns, func(name string) bool { return !slices.Contains(m.IdentityColumns, name) })
		fix := "ALTER TABLE " + m.SQL + " REPLICA IDENTITY DEFAULT"
		switch {
		case !covers && !key.Primary:
			refuse("the replica identity of "+m.SQL+" does not cover the key", "ALTER TABLE "+m.SQL+" REPLICA IDENTITY FULL")
		case !covers:
			refuse("the replica identity of "+m.SQL+" does not cover the key", fix)
		case virtual && m.ReplicaIdentity == "f":
			refuse(m.SQL+" has a virtual column and REPLICA IDENTITY FULL, so publishing it would make its updates fail", fix)
		}
	}
}
