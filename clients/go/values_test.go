package runnel

import (
	"testing"

	"runnel/internal/wire"
)

func TestAnAbandonedChannelDiffersFromAFinishedOne(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		info := channelFrom(&wire.ChannelInfo{Form: &wire.Form{Closed: true, Abandoned: abandoned}})
		if !info.Closed || info.Abandoned != abandoned {
			t.Errorf("abandoned is %v, and the client says %+v", abandoned, info)
		}
	}
}

func TestTheNextStartHasItsPagesGeneration(t *testing.T) {
	start, hasMore := Page{[]Message{{Position: Position{1, 1}}}, Position{1, 2}, 7}.Next()
	if !hasMore || start.read.GetFrom().GetSeq() != 2 || start.read.GetGeneration() != 7 {
		t.Errorf("the next page starts at %v", start.read)
	}
}
