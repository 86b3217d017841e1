package dev.tessaline.server.config;

import dev.tessaline.core.ring.NodeAddress;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code HOST:PORT}. */
public final class AddressConverter implements ITypeConverter<NodeAddress> {
    @Override
    public NodeAddress convert(String text) {
        try {
            return NodeAddress.parse(text.strip());
        } catch (IllegalArgumentException failure) {
            throw new TypeConversionException(failure.getMessage());
        }
    }
}
