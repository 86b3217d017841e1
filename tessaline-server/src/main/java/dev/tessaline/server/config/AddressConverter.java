package dev.tessaline.server.config;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.util.NetUtil;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code HOST:PORT}. It is stricter than {@link NodeAddress}, which must decode whatever a member once stored. */
public final class AddressConverter implements ITypeConverter<NodeAddress> {
    /** Digits and dots alone are a mistyped IPv4 address, not a name. */
    private static final Pattern HOST_NAME = Pattern.compile("(?![0-9.]+$)\\w[\\w-]{0,62}(\\.\\w[\\w-]{0,62})*\\.?");

    @Override
    public NodeAddress convert(String text) {
        try {
            return checkHost(NodeAddress.parse(text.strip()));
        } catch (IllegalArgumentException failure) {
            throw new TypeConversionException(failure.getMessage());
        }
    }

    /** Parses {@code HOST[:PORT]}. An IPv6 address needs brackets only before a port. */
    static NodeAddress parseWithDefaultPort(String text, int defaultPort) {
        return checkHost(NodeAddress.parse(hasPort(text) ? text : text + ":" + defaultPort));
    }

    static boolean hasPort(String text) {
        return text.contains(":") && !NetUtil.isValidIpV6Address(text);
    }

    private static NodeAddress checkHost(NodeAddress address) {
        String host = address.host();
        if (!NetUtil.isValidIpV4Address(host)
                && !NetUtil.isValidIpV6Address(host)
                && !HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException("'%s' is not a valid host name or IP address".formatted(host));
        }
        return address;
    }
}
