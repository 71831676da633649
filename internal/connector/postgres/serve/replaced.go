package serve

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The gateway's statements name their tables, while its rights and its checks go by what it knows of each OID.

var errReplaced = fmt.Errorf("%w: a table has been replaced", side.ErrUnavailable)

// misnamed finds the OIDs $2 that no longer have the names $1. It needs no right to their schemas.
const misnamed = `SELECT FROM ROWS FROM (pg_catalog.unnest($1::text[]), pg_catalog.unnest($2::text[])) AS known (name, relation)
	WHERE pg_catalog.array_eq((pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::regclass, relation::oid, 0)).object_names, pg_catalog.parse_ident(name)) IS NOT TRUE`

// checkIdentity returns a statement that fails if another table has taken the place of one of these.
func checkIdentity(tables []*catalog.Relation) store.Query {
	var oids value.Vector
	for _, r := range tables {
		oids = oids.AppendText(catalog.Identity(r.OID))
	}
	return store.Query{SQL: misnamed, ArgFormat: value.BinaryFormat, Args: [][]byte{namesOf(tables), oids}, IfAny: errReplaced}
}

func namesOf(tables []*catalog.Relation) (names value.Vector) {
	for _, r := range tables {
		names = names.AppendText(r.SQL)
	}
	return names
}

// forget has a transaction's tables described anew.
func (s *Server) forget(txn side.Txn) {
	s.Mu.Lock()
	defer s.Mu.Unlock()
	for _, op := range txn {
		delete(s.Relations, op.Table.Name)
	}
}
