package side

import "context"

// Partitioned is a source whose tables may have parts that are tables themselves. Such a part is always on its table's side.
type Partitioned interface {
	Partitions(ctx context.Context) ([]Partition, error)
}

// Partition has the Name and the Identity that a part would have as a table, and names the whole Table.
type Partition struct{ Name, Identity, Table string }
