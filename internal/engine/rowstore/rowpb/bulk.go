package rowpb

import "google.golang.org/protobuf/encoding/protowire"

// BulkField names the entries, for package bulk.
func (*ScanReply) BulkField() []protowire.Number { return []protowire.Number{3} }
