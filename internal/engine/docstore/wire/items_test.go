package wire

import (
	"reflect"
	"testing"
)

func FuzzItems(f *testing.F) {
	f.Add([]byte(Items{}.Append(Item{Kind: Put, Collection: []byte("c"), Key: []byte{1}, Body: []byte("x")}).
		Append(Item{Kind: Delete, Joined: true, Key: []byte{2}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		items, err := Items(data).Decode(nil)
		if err != nil {
			return
		}
		var packed Items
		for _, item := range items {
			packed = packed.Append(item)
		}
		if again, err := packed.Decode(nil); err != nil || !reflect.DeepEqual(again, items) {
			t.Fatalf("%v came back as %v, %v", items, again, err)
		}
	})
}
