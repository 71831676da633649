package docstorepb

import "google.golang.org/protobuf/encoding/protowire"

// BulkField names a load's items, for package bulk.
func (*Command) BulkField() []protowire.Number { return []protowire.Number{4, 3} }

// BulkField names the entries, for package bulk.
func (*ScanReply) BulkField() []protowire.Number { return []protowire.Number{1} }

// SpentOnceSent lets package bulk use the entries' buffer again.
func (*ScanReply) SpentOnceSent() {}
