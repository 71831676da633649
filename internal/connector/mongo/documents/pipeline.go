package documents

import (
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
)

// pipelineBytes is the size of a partial row past which its embedded rows go by a pipeline. That costs the server a
// third more for a small array, but it logs only what differs, where $set logs the whole array. See journal/embedding.md.
const pipelineBytes = 4 << 10

// appendPipeline appends an update's stages, which do what some modifiers would. Those are $set and $unset.
func appendPipeline(dst []byte, modifiers bsoncore.Document) ([]byte, error) {
	stages, dst := bsoncore.AppendDocumentStart(dst)
	stage, dst := bsoncore.AppendDocumentElementStart(dst, "0")
	set, dst := bsoncore.AppendDocumentElementStart(dst, "$set")
	all, _ := modifiers.Elements() // the codec has made them
	for _, modifier := range all {
		fields, _ := modifier.Value().Document().Elements()
		for _, field := range fields {
			if modifier.Key() == "$unset" {
				dst = bsoncore.AppendStringElement(dst, field.Key(), "$$REMOVE")
				continue
			}
			var literal int32
			literal, dst = bsoncore.AppendDocumentElementStart(dst, field.Key())
			dst = CloseDocument(bsoncore.AppendValueElement(dst, "$literal", field.Value()), literal)
		}
	}
	return endDocument(CloseDocument(CloseDocument(dst, set), stage), stages)
}
