package dev.trivet.io.message;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Records to and from Smile (binary JSON). Only record components are written. The reader names the
 * expected type, so the input never chooses a class outside a sealed hierarchy.
 */
public final class Serialization {
  private static final int MAX_NESTING_DEPTH = 4000;

  /** The writer limits only the depth, so any other limit would refuse bytes that it wrote. */
  private static final StreamReadConstraints READ_CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNestingDepth(MAX_NESTING_DEPTH)
          .maxNameLength(Integer.MAX_VALUE)
          .maxStringLength(Integer.MAX_VALUE)
          .maxNumberLength(Integer.MAX_VALUE)
          .build();

  private static final SmileMapper MAPPER =
      SmileMapper.builder(
              SmileFactory.builder()
                  .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
                  .streamReadConstraints(READ_CONSTRAINTS)
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .addModule(
              new SimpleModule() {
                @Override
                public void setupModule(SetupContext context) {
                  context.addValueInstantiators(new ConstructorInstantiators());
                }
              })
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .changeDefaultVisibility(checker -> checker.withIsGetterVisibility(Visibility.NONE))
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Serialization() {}

  /** Like {@link #fromBytes(byte[], Class)}. An error of {@code input} keeps its SQLSTATE. */
  public static <T> T readValue(InputStream input, Class<T> type) {
    return readValue(MAPPER, input, type);
  }

  /** Throws as {@link #readValue} does, but needs no memory for the entries of maps. */
  public static void verifyValue(InputStream input, Class<?> type) {
    Object _ = readValue(DiscardingMap.MAPPER, input, type);
  }

  private static <T> T readValue(SmileMapper mapper, InputStream input, Class<T> type) {
    try {
      return mapper.readValue(input, type);
    } catch (JacksonException e) {
      throw e.getCause() instanceof TrivetException cause
              && !(e instanceof ValueInstantiationException)
          ? cause
          : createDecodingError(type, e);
    }
  }

  private static TrivetException createDecodingError(Class<?> type, JacksonException cause) {
    return new TrivetException(
        SqlState.DATA_CORRUPTED,
        "cannot decode " + type.getSimpleName() + ": " + cause.getOriginalMessage(),
        cause);
  }

  public static byte[] toBytes(@Nullable Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /**
   * Writes the bytes of {@link #toBytes(Object)} without holding them, and closes {@code output}.
   */
  public static void writeTo(OutputStream output, Object value) {
    MAPPER.writeValue(output, value);
  }

  /** Omits the marked values that {@code sent} has seen. */
  public static byte[] toBytes(Object value, Deduplicator sent) {
    return MAPPER.writer().withAttribute(Deduplicator.class, sent).writeValueAsBytes(value);
  }

  /** Throws DATA_CORRUPTED if {@code bytes} do not encode a {@code type}. */
  public static <T> T fromBytes(byte[] bytes, Class<T> type) {
    return type.cast(fromBytes(bytes, MAPPER.constructType(type), null));
  }

  /** Takes the marked values that {@code bytes} omit from {@code received}. */
  public static <T> T fromBytes(byte[] bytes, Class<T> type, Deduplicator received) {
    return type.cast(fromBytes(bytes, MAPPER.constructType(type), received));
  }

  public static Object fromBytes(byte[] bytes, JavaType type, @Nullable Deduplicator received) {
    try {
      return received == null
          ? MAPPER.readValue(bytes, type)
          : MAPPER.readerFor(type).withAttribute(Deduplicator.class, received).readValue(bytes);
    } catch (JacksonException e) {
      if (e.getCause() instanceof Deduplicator.UnknownDigestException unknown) {
        throw unknown;
      }
      throw createDecodingError(type.getRawClass(), e);
    }
  }

  /** Returns the type argument that {@code requestClass} gives to {@link Request}. */
  public static JavaType getResponseType(Class<?> requestClass) {
    return MAPPER.constructType(requestClass).findTypeParameters(Request.class)[0];
  }

  /** Stays empty. */
  private static final class DiscardingMap<K, V> extends AbstractMap<K, V> {
    private static final SmileMapper MAPPER =
        Serialization.MAPPER
            .rebuild()
            .addModule(
                new SimpleModule("discarded-maps")
                    .addAbstractTypeMapping(Map.class, DiscardingMap.class))
            .build();

    @Override
    public @Nullable V put(K key, V value) {
      return null;
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return Set.of();
    }
  }
}
