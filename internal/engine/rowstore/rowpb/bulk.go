package rowpb

import "google.golang.org/protobuf/encoding/protowire"

// BulkField names the entries, for package bulk.
func (*ScanReply) BulkField() []protowire.Number { return []protowire.Number{3} }

// SpentOnceSent lets package bulk use the entries' buffer again.
func (*ScanReply) SpentOnceSent() {}

// BulkField names the rows, for package bulk.
func (*GetReply) BulkField() []protowire.Number { return []protowire.Number{3} }

// BulkField names the changes of an Apply, for package bulk.
func (*CommandRequest) BulkField() []protowire.Number { return []protowire.Number{8, 3} }

// BulkField names the changes, for package bulk.
func (*Entry) BulkField() []protowire.Number { return []protowire.Number{3} }
