package confine

// Anyone who may make a function or an operator in a schema on the search path can have it taken for the server's own.
const (
	// PinPath leaves a session with only the server's names. It keeps the path that it had, and that path's schemas.
	PinPath = `SELECT pg_catalog.set_config('tidemark.own_path', pg_catalog.current_setting('search_path'), false),
		pg_catalog.set_config('tidemark.own_schemas', pg_catalog.concat(pg_catalog.current_schemas(true)), false);
		SET search_path = pg_catalog, pg_temp`
	// OwnPath is the call that gives such a session its path back for a transaction, and leaves any other as it is. A table's own functions may need it, also to be planned.
	OwnPath = "pg_catalog.set_config('search_path', coalesce(pg_catalog.current_setting('tidemark.own_path', true), pg_catalog.current_setting('search_path')), true)"
)
