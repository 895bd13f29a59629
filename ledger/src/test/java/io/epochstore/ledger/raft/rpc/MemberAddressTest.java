package io.epochstore.ledger.raft.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("changes the default locale")
class MemberAddressTest {
    @Test
    void formatsAsciiDigitsInAnArabicLocale() {
        MemberAddress address = new MemberAddress("ledger-1", "127.0.0.1", 7400, 7401, 7402);
        Locale defaultLocale = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
        try {
            assertThat(MemberAddress.parse(address.toString())).isEqualTo(address);
            assertThat(address.formatAdminUrl(false)).isEqualTo("http://127.0.0.1:7400");
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, defaultLocale);
        }
    }
}
