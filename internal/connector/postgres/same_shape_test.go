package postgres_test

import "testing"

// A gateway opens the source anew whenever a description has another shape.
func TestTableKeepsItsShapeAsItsPartitionsFill(t *testing.T) {
	f := parallel(t, pay+"CREATE TYPE currency AS ENUM ('EUR'); ALTER TABLE pay ADD held currency")
	before := f.table("pay")
	f.admin("INSERT INTO pay VALUES (7); CREATE TABLE unrelated (id int PRIMARY KEY)")
	f.replan()
	f.require(f.table("pay").SameShape(before), "a row changed the shape")
	f.admin("ALTER TYPE currency ADD VALUE 'USD'")
	f.replan()
	f.require(!f.table("pay").SameShape(before), "a new label left the shape as it was")
}
