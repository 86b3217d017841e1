package dev.tessaline.server.admin;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;

/** Converts the administrative documents to and from JSON, with snake_case field names. */
public final class Json {
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .create();

    private Json() {}

    public static String encodeDocument(Object document) {
        return GSON.toJson(document);
    }

    public static <T> T decodeDocument(String json, Class<T> type) {
        return GSON.fromJson(json, type);
    }
}
