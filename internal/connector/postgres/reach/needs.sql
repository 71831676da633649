-- Pairs of the users' objects, each as its catalog and its OID, of which the first may run or read the second.
SELECT classid, objid, refclassid, refobjid FROM pg_depend
WHERE objid >= 16384 AND refobjid >= 16384 AND CASE
    -- Nothing else can have a query. The others name a table only as their own, or as a constant.
    WHEN refclassid = 'pg_class'::regclass THEN deptype = 'n' AND classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass, 'pg_proc'::regclass)
    WHEN refclassid NOT IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass) THEN false
    -- A query on a table does not check its columns' types.
    WHEN classid = 'pg_class'::regclass THEN (SELECT relkind IN ('i', 'I', 'c') FROM pg_class WHERE oid = objid)
    ELSE true END
UNION
SELECT 'pg_type'::regclass, contypid, tableoid, oid FROM pg_constraint WHERE contypid >= 16384
UNION
SELECT 'pg_type'::regclass, reltype, tableoid, oid FROM pg_class WHERE relkind = 'c'
UNION
SELECT c.tableoid, c.oid, r.tableoid, r.oid FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class WHERE relkind = 'v' AND c.oid >= 16384
UNION
SELECT c.tableoid, c.oid, t.tableoid, t.oid FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid WHERE relkind = 'v'
