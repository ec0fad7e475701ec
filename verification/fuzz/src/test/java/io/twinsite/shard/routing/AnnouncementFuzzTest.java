package io.twinsite.shard.routing;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;

class AnnouncementFuzzTest {
    @FuzzTest
    void decodesAnnouncement(byte[] input) {
        assertRefusedOrStable(input, frame -> Announcement.decode(frame, 1024).encode());
    }
}
